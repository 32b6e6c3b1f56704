package io.oneheap.simulator.model;

import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Which stripe owns each of the {@link HeapLayout}'s objects. By default each group lies on one
 * stripe, and groups and buckets go round the stripes in turn.
 *
 * @param scatter unless 0, the seed that puts each object on a random stripe instead
 * @param chosen the exceptions, by names such as lock0, detail1, list0, bucket1 and tallies0
 */
public record Placement(int stripes, long scatter, Map<String, Integer> chosen) {
  public static Placement inTurn(int stripes) {
    return scattered(stripes, 0);
  }

  public static Placement scattered(int stripes, long seed) {
    return new Placement(stripes, seed, Map.of());
  }

  public Placement with(String object, int stripe) {
    Map<String, Integer> more = new TreeMap<>(chosen);
    more.put(object, stripe);
    return new Placement(stripes, scatter, more);
  }

  int place(String kind, int index) {
    String name = kind + index;
    int usual =
        scatter == 0
            ? index % stripes
            : new SplittableRandom(scatter + name.hashCode()).nextInt(stripes);
    return chosen.getOrDefault(name, usual);
  }
}
