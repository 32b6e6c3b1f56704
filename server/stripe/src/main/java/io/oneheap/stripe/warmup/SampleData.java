package io.oneheap.stripe.warmup;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.BucketLayout;
import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Ref;
import io.oneheap.protocol.Values;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The scratch heap's objects, and changes to them. An <i>item</i> is an entry of a map, whose value
 * is a head that refers to an array of numbers and to further parts. Its lock is the head's.
 */
final class SampleData {
  static final int ITEMS = 1536;

  /** The first few items are long, and every node wants them. */
  static final int HOT_ITEMS = 16;

  /** An item's objects: the head, the array, and the further parts. */
  static final int PARTS = 8;

  private static final int ARRAY = 1;
  private static final int SLOTS = 24;
  private static final int HOT_SLOTS = 400;
  private static final int TYPE = 1;

  private final RandomGenerator random;

  SampleData(RandomGenerator random) {
    this.random = random;
  }

  static long head(int item) {
    return part(item, 0);
  }

  static long part(int item, int part) {
    return Ids.of(Ids.WELL_KNOWN_SERIALS + (long) item * PARTS + part, 0);
  }

  /** Like every other id here, it is on the first of two stripes. */
  static long bucket(int item) {
    return BucketLayout.bucketOf(head(item) * 0x9E37_79B9_7F4A_7C15L & ~1L);
  }

  static int itemOf(long head) {
    return (int) ((head - head(0)) / (head(1) - head(0)));
  }

  /** Returns the changes that create an item. */
  Output create(int item) {
    Output out = new Output();
    for (int part = 0; part < PARTS; part++) {
      Changes.begin(out, part(item, part));
      Changes.create(out, TYPE, 0, body(item, part).toInput());
      Changes.end(out);
    }
    return put(out, item);
  }

  /** Adds changes that write an item's entry anew. */
  Output put(Output out, int item) {
    Changes.begin(out, bucket(item));
    Changes.splice(out, 0, BucketLayout.ENTRY_SLOTS, BucketLayout.ENTRY_SLOTS);
    set(out, BucketLayout.OWNER, new Ref(Ids.ROOTS));
    set(out, BucketLayout.KEY, item);
    set(out, BucketLayout.VALUE, new Ref(head(item)));
    Changes.end(out);
    return out;
  }

  /** Returns changes to a few of the head's fields, and sometimes to the array. */
  Output change(int item) {
    Output out = new Output();
    Changes.begin(out, head(item));
    for (int left = 1 + random.nextInt(4); left > 0; left--) {
      int slot = random.nextInt(PARTS, slots(item));
      set(out, slot, value(slot));
    }
    Changes.end(out);
    if (random.nextInt(8) == 0) {
      Changes.begin(out, part(item, ARRAY));
      set(out, random.nextInt(SLOTS), random.nextLong());
      Changes.end(out);
    }
    return out;
  }

  private Output body(int item, int part) {
    Output body = new Output();
    if (part == ARRAY) {
      Body.writeHeader(body, Long.BYTES, SLOTS);
      body.reserve(Long.BYTES * SLOTS);
      return body;
    }
    int slots = part == 0 ? slots(item) : SLOTS;
    Body.writeHeader(body, Body.VALUES, slots);
    for (int slot = 0; slot < slots; slot++) {
      boolean refers = part == 0 && slot > 0 && slot < PARTS;
      Values.write(body, refers ? new Ref(part(item, slot)) : value(slot));
    }
    return body;
  }

  private static int slots(int item) {
    return item < HOT_ITEMS ? HOT_SLOTS : SLOTS;
  }

  /** Most of a slot's values have the same size, as in most programs. */
  private @Nullable Object value(int slot) {
    boolean odd = random.nextInt(16) == 0;
    return switch (slot % 8) {
      case 0, 1 -> "x".repeat(odd ? random.nextInt(200) : 40);
      case 2, 3 -> random.nextLong();
      case 4 -> random.nextLong(odd ? Integer.MAX_VALUE : 50);
      case 5 -> random.nextInt(odd ? Integer.MAX_VALUE : 50);
      case 6 -> random.nextDouble();
      default -> odd ? null : Boolean.valueOf(random.nextBoolean());
    };
  }

  private static void set(Output out, int slot, @Nullable Object value) {
    Changes.set(out, slot);
    Values.write(out, value);
  }
}
