package io.oneheap.stripe.copies;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Invariants;
import io.oneheap.store.ObjectStore;
import io.oneheap.stripe.commit.UnsavedBatches;
import io.oneheap.stripe.log.Records;
import io.oneheap.stripe.member.NodeStream;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that were sent a batch ahead of its save, with a lock. Each lays it over its copies as
 * if it had written it. So the save spares those copies, as it does the writer's. It is the back's.
 */
public final class Heirs {
  private final CopyTracker copies;
  private final Followers followers;
  private final ObjectStore store;

  /** Has each unsaved batch that is sure to be accepted, by its stamp. */
  private final Long2ObjectMap<List<NodeCopies>> byStamp = new Long2ObjectOpenHashMap<>(256);

  Heirs(CopyTracker copies, Followers followers, ObjectStore store) {
    this.copies = copies;
    this.followers = followers;
    this.store = store;
  }

  /** Notes batches that are unsaved, and sure to be accepted. */
  public void expect(List<UnsavedBatches.Entry> batches) {
    batches.forEach(
        each -> byStamp.computeIfAbsent(each.batch().stamp(), any -> new ArrayList<>()));
  }

  /** Sends those of them that are still unsaved by their turn, behind copies of their objects. */
  public void send(NodeStream stream, long lock, List<UnsavedBatches.Entry> batches) {
    NodeCopies node = copies.of(stream);
    stream.submit(
        () -> {
          List<UnsavedBatches.Entry> unsaved = new ArrayList<>(batches);
          unsaved.removeIf(each -> !byStamp.containsKey(each.batch().stamp()));
          unsaved.forEach(each -> each.ids.forEach((long id) -> sendIfLacking(node, id)));
          for (UnsavedBatches.Entry each : unsaved) {
            Records.Batch batch = each.batch();
            stream.outbox.now().inherit(batch.stamp(), batch.premises(), batch.changes());
            byStamp.get(batch.stamp()).add(node);
          }
          stream.outbox.now().inherited(lock);
        });
  }

  private void sendIfLacking(NodeCopies node, long id) {
    if (!copies.follows(node, id)
        && (Ids.isBucket(id) || store.stamp(id) != 0)
        && store.bodyBytes(id) <= Neighbours.MAX_OBJECT_BYTES
        && copies.followIfSettled(node, id)) {
      CopyTracker.send(node, id, store.read(id));
    }
  }

  /** Does {@link CopyTracker#changed} for a batch that may have heirs, and then tells them. */
  public void changed(
      Records.Batch batch, ObjectStore.Outcome outcome, @Nullable NodeStream writer) {
    List<NodeCopies> heirs = byStamp.isEmpty() ? null : byStamp.remove(batch.stamp());
    if (heirs == null) {
      copies.changed(batch.changes(), outcome, writer);
      return;
    }
    Invariants.check(outcome.refusal() == null, "a batch that was sure to be accepted is");
    heirs.removeIf(heir -> !copies.isOpen(heir));
    List<LongList> spared = new ArrayList<>(heirs.size());
    heirs.forEach(heir -> spared.add(setAside(heir, outcome.changed())));
    copies.changed(batch.changes(), outcome, writer);
    for (int i = 0; i < heirs.size(); i++) {
      NodeCopies heir = heirs.get(i);
      spared.get(i).forEach((long id) -> followers.add(id, heir.stream.number));
      outcome.created().forEach((long id) -> copies.follow(heir, id));
      heir.stream.tellInheritedSaved(batch.stamp());
    }
  }

  /** Takes a node off the followers of some objects, and returns those that it had followed. */
  private LongList setAside(NodeCopies heir, LongList ids) {
    LongList followed = new LongArrayList(ids.size());
    for (int i = 0; i < ids.size(); i++) {
      if (followers.remove(ids.getLong(i), heir.stream.number)) {
        followed.add(ids.getLong(i));
      }
    }
    return followed;
  }
}
