package io.oneheap.stripe.commit;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Invariants;
import io.oneheap.protocol.Output;
import io.oneheap.stripe.listing.HolderList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Collection;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The saved incarnations: all that are live, and the latest that have expired. */
public final class Roster {
  static final int EXPIRED_KEPT = 100_000;

  private final Long2ObjectLinkedOpenHashMap<Incarnation> live =
      new Long2ObjectLinkedOpenHashMap<>();
  private final Long2ObjectLinkedOpenHashMap<Incarnation> expired =
      new Long2ObjectLinkedOpenHashMap<>();

  public final HolderList holders = new HolderList(live::containsKey);

  public Collection<Incarnation> live() {
    return live.values();
  }

  public Incarnation live(long id) {
    return Objects.requireNonNull(live.get(id), "only live incarnations are in the log");
  }

  /** Returns whether no node has ever joined. */
  public boolean isEmpty() {
    return live.isEmpty() && expired.isEmpty();
  }

  public boolean isLive(long id) {
    return live.containsKey(id);
  }

  public boolean hasExpired(long id) {
    return expired.containsKey(id);
  }

  public @Nullable Incarnation expired(long id) {
    return expired.get(id);
  }

  void join(long id, String name) {
    Invariants.check(!live.containsKey(id) && !hasExpired(id), "an incarnation joins once");
    live.put(id, new Incarnation(id, name));
  }

  Incarnation expire(long id) {
    Incarnation incarnation = live(id);
    live.remove(id);
    holders.expired(id);
    incarnation.trail.keepOnlyStamps();
    expired.put(id, incarnation);
    if (expired.size() > EXPIRED_KEPT) {
      expired.removeFirst();
    }
    return incarnation;
  }

  /** Writes each incarnation, oldest first, to whichever chunk {@code chunk} then gives. */
  void write(Supplier<Output> chunk) {
    live.values().forEach(incarnation -> incarnation.write(chunk.get().writeBoolean(true)));
    expired.values().forEach(incarnation -> incarnation.write(chunk.get().writeBoolean(false)));
  }

  void restore(Input chunk) {
    while (chunk.hasRemaining()) {
      boolean isLive = chunk.readBoolean();
      Incarnation incarnation = Incarnation.read(chunk);
      (isLive ? live : expired).put(incarnation.id, incarnation);
    }
  }

  /** Writes their unconfirmed batches, in chunks that must follow those of {@link #write}. */
  void writeTrails(Supplier<Output> chunk) {
    Stream.concat(live.values().stream(), expired.values().stream())
        .filter(each -> each.lastBatch() > 0)
        .forEach(each -> each.trail.write(chunk.get().writeFixed(each.id)));
  }

  void restoreTrails(Input chunk) {
    while (chunk.hasRemaining()) {
      long id = chunk.readFixed();
      (hasExpired(id) ? expired.get(id) : live(id)).trail.restore(chunk);
    }
  }
}
