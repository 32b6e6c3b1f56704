package io.oneheap.stripe.copies;

import io.oneheap.protocol.message.WatchMessages;
import io.oneheap.store.ObjectStore;
import io.oneheap.stripe.member.NodeStream;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Tells nodes of saved changes to the objects and maps that they watch. Each question gets one
 * answer, so a node sets its own pace. Nothing here is saved: a node asks again on each connection.
 */
public final class Watchers {
  private static final int WATCH_BYTES = 160;

  private static final class Watch {
    final NodeStream stream;
    final long id;
    boolean isAsked;
    boolean hasChanged;

    Watch(NodeStream stream, long id) {
      this.stream = stream;
      this.id = id;
    }
  }

  private final ObjectStore store;
  private final LongSupplier budgetBytes;
  private final Long2ObjectMap<List<Watch>> byId = new Long2ObjectOpenHashMap<>();
  private final Map<NodeStream, Long2ObjectMap<Watch>> byStream = new HashMap<>();

  /** The watches that may need an answer when this pass ends. */
  private final List<Watch> due = new ArrayList<>();

  private long count;

  Watchers(ObjectStore store, LongSupplier budgetBytes) {
    this.store = store;
    this.budgetBytes = budgetBytes;
  }

  /** See {@link WatchMessages.ToStripe#watch}. */
  public void watch(NodeStream stream, long id, long stamp) {
    Watch watch = watchesOf(stream).get(id);
    boolean isNew = watch == null;
    if (watch == null) {
      watch = new Watch(stream, id);
      watch.hasChanged = !keep(watch);
    }
    if (stamp == WatchMessages.ENTRIES) {
      store.listenToEntries(this::changed);
      watch.hasChanged |= isNew;
    } else {
      watch.hasChanged |= store.stamp(id) > stamp;
    }
    watch.isAsked = true;
    if (watch.hasChanged) {
      due.add(watch);
    }
  }

  public void unwatch(NodeStream stream, long id) {
    Watch watch = watchesOf(stream).remove(id);
    if (watch != null) {
      drop(watch);
    }
  }

  /** Ends a pass. Its invalidations and results are ahead, so a read on the node will be fresh. */
  public void answer() {
    while (!due.isEmpty()) {
      Watch watch = due.remove(due.size() - 1);
      if (watch.isAsked) {
        watch.isAsked = false;
        watch.hasChanged = false;
        watch.stream.afterThrough().changed(watch.id, store.stamp(watch.id));
      }
    }
  }

  void changed(LongList ids) {
    for (int i = 0; count > 0 && i < ids.size(); i++) {
      changed(ids.getLong(i));
    }
  }

  private void changed(long id) {
    List<Watch> watches = byId.get(id);
    if (watches != null) {
      for (Watch watch : watches) {
        if (watch.isAsked && !watch.hasChanged) {
          due.add(watch);
        }
        watch.hasChanged = true;
      }
    }
  }

  void forget(NodeStream closed) {
    watchesOf(closed).values().forEach(this::drop);
    byStream.remove(closed);
    due.removeIf(watch -> watch.stream == closed);
  }

  private Long2ObjectMap<Watch> watchesOf(NodeStream stream) {
    return byStream.computeIfAbsent(stream, first -> new Long2ObjectOpenHashMap<>());
  }

  /** Returns whether there was room. */
  private boolean keep(Watch watch) {
    boolean hasRoom = count < budgetBytes.getAsLong() / WATCH_BYTES;
    if (hasRoom) {
      watchesOf(watch.stream).put(watch.id, watch);
      byId.computeIfAbsent(watch.id, first -> new ArrayList<>(1)).add(watch);
      count++;
    }
    return hasRoom;
  }

  private void drop(Watch watch) {
    watch.isAsked = false;
    List<Watch> watches = byId.get(watch.id);
    watches.remove(watch);
    if (watches.isEmpty()) {
      byId.remove(watch.id);
    }
    if (--count == 0) {
      store.listenToEntries(null);
    }
  }
}
