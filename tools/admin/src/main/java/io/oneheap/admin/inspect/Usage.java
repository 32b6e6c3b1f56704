package io.oneheap.admin.inspect;

import io.oneheap.admin.client.Actives;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.operator.Request;
import io.oneheap.protocol.operator.ServerStatus;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What fills the heap.
 *
 * @param stored all that the stripes hold
 * @param reached the part of that which roots reach, and which each table divides up
 */
public record Usage(Amount stored, Amount reached, Table roots, Table classes) {
  private static final int BUCKETS = -1;
  private static final Amount NOTHING = new Amount(0, 0);

  /** Some objects, and the capacity that they take. */
  public record Amount(long objects, long bytes) {
    Amount plus(Amount other) {
      return new Amount(objects + other.objects, bytes + other.bytes);
    }
  }

  /** One root's or one class's share. */
  public record Row(String name, long objects, long bytes) {}

  /** The rows with the most bytes, largest first, and how many others there are. */
  public record Table(List<Row> rows, int omitted) {}

  /** Walks the whole heap, which goes on changing meanwhile. */
  public static Usage count(Actives actives, int maxRows) throws IOException {
    var byRoot = new Long2ObjectOpenHashMap<Amount>();
    var byType = new Int2ObjectOpenHashMap<Amount>();
    actives.requireNoMove();
    new HeapWalk(
            actives,
            (id, object, root) -> {
              Amount one = new Amount(1, object.bytes());
              byRoot.merge(root, one, Amount::plus);
              byType.merge(Ids.isBucket(id) ? BUCKETS : object.type(), one, Amount::plus);
            })
        .run();
    actives.requireNoMove();

    Browser browser = new Browser(actives); // Only now, so that it knows every type that was met.
    Map<String, Amount> byClass = new TreeMap<>();
    byType.forEach(
        (type, amount) ->
            byClass.merge(
                type == BUCKETS ? "(entries of concurrent maps, and roots)" : browser.nameOf(type),
                amount,
                Amount::plus));
    return new Usage(
        stored(actives),
        byType.values().stream().reduce(NOTHING, Amount::plus),
        largest(byRoot, maxRows, browser::nameOfRootIn),
        largest(byClass, maxRows, name -> name));
  }

  private static Amount stored(Actives actives) throws IOException {
    Amount sum = NOTHING;
    for (int stripe = 0; stripe < actives.stripes(); stripe++) {
      ServerStatus.Contents contents = actives.ask(stripe, Request.status()).contents();
      sum = sum.plus(new Amount(contents.objects(), contents.storeBytes()));
    }
    return sum;
  }

  private static <K> Table largest(Map<K, Amount> all, int maxRows, Actives.Work<K, String> namer)
      throws IOException {
    List<Map.Entry<K, Amount>> sorted = new ArrayList<>(all.entrySet());
    sorted.sort(Comparator.comparingLong(entry -> -entry.getValue().bytes()));
    List<Row> rows = new ArrayList<>();
    for (var entry : sorted.subList(0, Math.min(maxRows, sorted.size()))) {
      Amount amount = entry.getValue();
      rows.add(new Row(namer.with(entry.getKey()), amount.objects(), amount.bytes()));
    }
    return new Table(rows, all.size() - rows.size());
  }
}
