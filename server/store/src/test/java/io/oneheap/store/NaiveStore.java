package io.oneheap.store;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Ref;
import io.oneheap.protocol.Refusal;
import io.oneheap.protocol.Values;
import io.oneheap.store.ObjectStore.Outcome;
import io.oneheap.store.memory.Cells;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The store's rules in their plainest form, for objects well within the size limits. */
final class NaiveStore {
  record Entry(long stamp, int type, int width, List<Object> slots, byte[] body) {}

  static final Entry ABSENT = new Entry(0, 0, 0, List.of(), TestBatch.bytes(TestBatch.values()));

  Map<Long, Entry> objects = new TreeMap<>();

  NaiveStore copy() {
    NaiveStore copy = new NaiveStore();
    copy.objects.putAll(objects);
    return copy;
  }

  Entry get(long id) {
    return objects.getOrDefault(id, ABSENT);
  }

  long usedBytes() {
    return objects.values().stream().mapToLong(entry -> Cells.costBytes(entry.body.length)).sum();
  }

  /** Returns the bucket of each of a map's entries, in id order. */
  List<Long> entries(long map) {
    List<Long> buckets = new ArrayList<>();
    objects.forEach(
        (id, entry) -> {
          for (int slot = 0; Ids.isBucket(id) && slot < entry.slots.size(); slot += 3) {
            if (new Ref(map).equals(entry.slots.get(slot))) {
              buckets.add(id);
            }
          }
        });
    return buckets;
  }

  Outcome apply(Input changes, long stamp, boolean full) {
    NaiveStore next = copy();
    Outcome outcome =
        new Outcome(null, new LongArrayList(), new LongArrayList(), new LongArrayList());
    Changes.read(changes.duplicate(), next.new Applier(stamp, outcome));
    if (full && next.usedBytes() > usedBytes()) {
      return Outcome.refused(Refusal.STORE_FULL);
    }
    outcome.changed().forEach(id -> outcome.previousStamps().add(get(id).stamp));
    objects = next.objects;
    return outcome;
  }

  private final class Applier implements Changes.Visitor {
    private final long stamp;
    private final Outcome outcome;
    private long id;
    private int type;
    private int width;
    private List<Object> slots;
    private boolean exists;
    private boolean touched;

    Applier(long stamp, Outcome outcome) {
      this.stamp = stamp;
      this.outcome = outcome;
    }

    @Override
    public void begin(long next) {
      id = next;
      type = get(id).type;
      width = get(id).width;
      slots = new ArrayList<>(get(id).slots);
      exists = objects.containsKey(id) || Ids.isBucket(id);
      touched = false;
    }

    @Override
    public void create(int newType, int hash, Input body) {
      if (exists) {
        return;
      }
      exists = true;
      touched = true;
      type = newType;
      width = Body.readWidth(body);
      for (int left = Body.readLength(body); left > 0; left--) {
        Output bits = new Output(16).writeBytes(body.array(), body.skip(width), width);
        slots.add(
            width == Body.VALUES
                ? Values.read(body)
                : (Object) bits.writeFixed(0).toInput().readFixed());
      }
      outcome.created().add(id);
    }

    @Override
    public void set(int slot, Input value) {
      touched = true;
      while (slots.size() <= slot) {
        slots.add(null);
      }
      slots.set(slot, Values.read(value));
    }

    @Override
    public void splice(int index, int removed, int inserted) {
      touched = true;
      int start = Math.min(index, slots.size());
      slots.subList(start, Math.min(start + removed, slots.size())).clear();
      slots.addAll(start, Collections.nCopies(inserted, null));
    }

    @Override
    public void end() {
      if (!exists || !touched) {
        return;
      }
      if (!Ids.isBucket(id) || !slots.isEmpty()) {
        objects.put(
            id,
            new Entry(stamp, type, width, slots, TestBatch.bytes(TestBatch.body(width, slots))));
        outcome.changed().add(id);
      } else if (objects.remove(id) != null) {
        outcome.changed().add(id);
      }
    }
  }
}
