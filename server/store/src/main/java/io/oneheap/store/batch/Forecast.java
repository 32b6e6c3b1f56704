package io.oneheap.store.batch;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Output;
import io.oneheap.store.memory.Cell;
import io.oneheap.store.memory.Cells;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Estimates what the batches on their way will add to the store, beyond their own bytes. Each new
 * object takes a header, and a step of a few bytes can pad an object by megabytes.
 */
public final class Forecast {
  /** Padding to this length is too little to be worth a lookup, or a note of the new length. */
  private static final int FEW_SLOTS = 16;

  /** A batch may create a million short objects, whose lengths are not worth noting either. */
  static final int SHORT_SLOTS = 256;

  /** How long an object will be after the batch with a stamp. */
  private record Shape(long id, int width, long length, long stamp) {}

  private record Overlooked(Input changes, long stamp) {}

  private final Cells cells;
  private final long slackBytes;
  private final GrowthBound bound = new GrowthBound();
  private final Output buffer = new Output();
  private final ArrayDeque<Growth> coming = new ArrayDeque<>();
  private final Long2ObjectMap<Shape> shapes = new Long2ObjectOpenHashMap<>();

  /** The overlooked batches that make long objects. They are measured only if a later one is. */
  private final ArrayDeque<Overlooked> longOnes = new ArrayDeque<>();

  private long bytes;
  private long objects;

  /** The most that the unmeasured batches can add, and how much of it is up to a stamp. */
  private long unmeasuredBytes;

  private long olderBytes;
  private long olderStamp;
  private long lastUnmeasured;

  /** It may fall short by {@code slackBytes}. */
  public Forecast(Cells cells, long slackBytes) {
    this.cells = cells;
    this.slackBytes = slackBytes;
  }

  public long bytes() {
    return bytes;
  }

  public long objects() {
    return objects;
  }

  /**
   * Returns whether a checked batch can add too little to be worth measuring, even if all its
   * objects are empty. Finding their lengths would cost two cache misses each. It does not read the
   * store.
   *
   * @param maySplice whether it does not matter how long an insertion leaves its object
   */
  public boolean overlooks(Input changes, long stamp, boolean maySplice) {
    long most = bound.of(changes, maySplice);
    if (most > slackBytes - unmeasuredBytes) {
      return false;
    }
    unmeasuredBytes += most;
    lastUnmeasured = stamp;
    if (bound.createsLong) {
      longOnes.add(new Overlooked(changes, stamp));
    }
    return true;
  }

  public long slackBytes() {
    return slackBytes;
  }

  /** Returns how many new objects may go uncounted. */
  public long slackObjects() {
    return slackBytes / GrowthBound.BYTES_PER_OBJECT;
  }

  /** Measures a checked batch as if all that are counted came before it, without consuming it. */
  public Growth measure(Input changes, long stamp) {
    for (Overlooked earlier; (earlier = longOnes.poll()) != null; ) {
      add(growthOf(earlier.changes, earlier.stamp));
    }
    return growthOf(changes, stamp);
  }

  private Growth growthOf(Input changes, long stamp) {
    Growth growth = new Growth(stamp);
    Changes.reread(changes, growth);
    return growth;
  }

  /** Counts the batch that was measured last. */
  public void add(Growth growth) {
    if (growth.extraBytes > 0 || !growth.resized.isEmpty()) {
      coming.add(growth);
      bytes += growth.extraBytes;
      objects += growth.newObjects;
      growth.resized.forEach(shape -> shapes.put(shape.id, shape));
    }
  }

  /** The batches up to a stamp have their results, so the store counts them. */
  public void appliedThrough(long stamp) {
    if (olderStamp <= stamp) {
      unmeasuredBytes -= olderBytes;
      olderBytes = unmeasuredBytes;
      olderStamp = lastUnmeasured;
    }
    while (!longOnes.isEmpty() && longOnes.getFirst().stamp <= stamp) {
      longOnes.removeFirst();
    }

    while (!coming.isEmpty() && coming.getFirst().stamp <= stamp) {
      Growth growth = coming.removeFirst();
      bytes -= growth.extraBytes;
      objects -= growth.newObjects;
      growth.resized.forEach(shape -> shapes.remove(shape.id, shape));
    }
  }

  /** What one batch will add. */
  public final class Growth implements Changes.Visitor {
    private final long stamp;
    private final List<Shape> resized = new ArrayList<>(0);
    private long extraBytes;
    private long createdBytes;
    private long newObjects;
    private long largestBytes;

    private long id;

    /** The present object before this batch, or null until a step needs that. */
    private @Nullable Shape before;

    private long length;
    private boolean isNew;

    private Growth(long stamp) {
      this.stamp = stamp;
    }

    /** Returns what it will add, apart from the values that it sets. */
    public long bytes() {
      return extraBytes + createdBytes;
    }

    /** Returns the least size of the largest object that it makes longer. */
    public long largestBytes() {
      return largestBytes;
    }

    @Override
    public void begin(long next) {
      id = next;
      before = null;
      isNew = false;
    }

    @Override
    public void create(int type, int hash, Input body) {
      if (!shapes.containsKey(id) && cells.find(id) == null) {
        countObject(Math.min(body.remaining(), Limits.OBJECT_BYTES));
        createdBytes += body.remaining();
        Input header = body.duplicate();
        start(Body.readWidth(header), Body.readLength(header));
      }
    }

    @Override
    public void set(int slot, Input value) {
      if (before != null || slot >= FEW_SLOTS || Ids.isBucket(id)) {
        lookUp();
        length = Math.max(length, slot + 1L);
      }
    }

    @Override
    public void splice(int index, int removed, int inserted) {
      lookUp();
      length += inserted - Math.min(removed, Math.max(0, length - index));
    }

    @Override
    public void end() {
      Shape old = before;
      if (old != null) {
        long leastBytes = length * Math.max(1, old.width);
        long paddingBytes = Math.max(0, length - old.length) * Math.max(1, old.width);
        largestBytes = Math.max(largestBytes, paddingBytes > 0 ? leastBytes : 0);
        extraBytes += Math.min(paddingBytes, Limits.OBJECT_BYTES);
        // A length past the limit will be refused, and going by it would hide later padding.
        if (leastBytes <= Limits.OBJECT_BYTES
            && (isNew || length != old.length)
            && Math.max(length, old.length) > (isNew ? SHORT_SLOTS : FEW_SLOTS)) {
          resized.add(new Shape(id, old.width, length, stamp));
        }
      }
    }

    private void lookUp() {
      if (before != null) {
        return;
      }
      Shape shape = shapes.get(id);
      Cell cell = shape == null ? cells.find(id) : null;
      if (shape != null) {
        start(shape.width, shape.length);
      } else if (cell != null) {
        SlotFinder slots = new SlotFinder(cell, buffer);
        start(slots.width(), slots.length());
      } else if (Ids.isBucket(id)) {
        countObject(0);
        start(Body.VALUES, 0);
      } else {
        start(Long.BYTES, 0); // A short one whose creation is on its way, with slots of any width.
      }
    }

    private void start(int width, long slots) {
      before = new Shape(id, width, slots, stamp);
      length = slots;
    }

    private void countObject(int bodyBytes) {
      isNew = true;
      newObjects++;
      extraBytes += Cells.costBytes(bodyBytes) - bodyBytes;
    }
  }
}
