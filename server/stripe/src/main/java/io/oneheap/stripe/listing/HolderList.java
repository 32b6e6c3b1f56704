package io.oneheap.stripe.listing;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Output;
import io.oneheap.stripe.log.Records;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * What the saved records say that each live incarnation may hold. One that they do not name may
 * hold anything. On the active it is the front's, which applies its records itself.
 */
public final class HolderList {
  private static final int ENTRIES_PER_CHUNK = 1 << 14;

  /** Nothing changes it. */
  private static final Listing UNKNOWN = new Listing(Blanket.ALL);

  private final Long2ObjectMap<Listing> byIncarnation = new Long2ObjectLinkedOpenHashMap<>();
  private final LongPredicate isLive;

  /** The last view that wrote here, plus 1, or 0 if none has. */
  private long edition;

  public HolderList(LongPredicate isLive) {
    this.isLive = isLive;
  }

  public Listing of(long incarnation) {
    return byIncarnation.getOrDefault(incarnation, UNKNOWN);
  }

  /** Returns whether this view was the last to write here. */
  public boolean isWrittenBy(long view) {
    return edition == view + 1;
  }

  /**
   * Writes a record.
   *
   * @param doubts whether every node may hold anything, as far as the changes do not say otherwise
   */
  public static void write(Output out, long view, boolean doubts, Input changes) {
    Records.listing(out).writeVar(view + 1).writeBoolean(doubts).writeBytes(changes);
  }

  /** Applies a record if it is one of the list's, without consuming it. */
  public void notice(Input record) {
    Input body = Records.listingIn(record);
    if (body != null) {
      apply(body);
    }
  }

  /** Applies what follows the kind, in a record or a snapshot's chunk. */
  public void apply(Input body) {
    edition = body.readVar();
    if (body.readBoolean()) {
      byIncarnation.values().forEach(listing -> listing.blanket = Blanket.ALL);
    }
    ListChanges.apply(body, this::toChange);
  }

  /** Changes that were gathered before a node's expiry may be logged after it. */
  private Listing toChange(long incarnation) {
    return isLive.test(incarnation)
        ? byIncarnation.computeIfAbsent(incarnation, unused -> new Listing(Blanket.ALL))
        : new Listing(Blanket.ALL);
  }

  public void expired(long incarnation) {
    byIncarnation.remove(incarnation);
  }

  /** Copies the list, and returns what writes a snapshot's chunks from that, in this order. */
  public List<Consumer<Output>> chunks() {
    List<Consumer<ListChanges>> parts = new ArrayList<>();
    if (edition != 0) {
      parts.add(changes -> {});
    }
    for (Long2ObjectMap.Entry<Listing> each : byIncarnation.long2ObjectEntrySet()) {
      long node = each.getLongKey();
      Listing copy = each.getValue().copy();
      parts.add(
          changes -> {
            changes.blanket(node, copy.blanket);
            changes.sizes(node, copy);
          });
      addEntries(parts, node, copy.reads, Mode.READ);
      addEntries(parts, node, copy.writes, Mode.WRITE);
    }
    long written = edition;
    return parts.stream()
        .<Consumer<Output>>map(
            part -> out -> part.accept(new ListChanges(out.writeVar(written).writeBoolean(false))))
        .toList();
  }

  private static void addEntries(
      List<Consumer<ListChanges>> parts, long node, LongSet locks, Mode mode) {
    LongIterator rest = locks.iterator();
    for (int from = 0; from < locks.size(); from += ENTRIES_PER_CHUNK) {
      parts.add(
          changes -> {
            for (int i = 0; i < ENTRIES_PER_CHUNK && rest.hasNext(); i++) {
              changes.entry(node, rest.nextLong(), mode);
            }
          });
    }
  }
}
