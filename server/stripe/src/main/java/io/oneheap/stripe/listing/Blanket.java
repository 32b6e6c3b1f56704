package io.oneheap.stripe.listing;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Output;

/** The modes in which a node may hold any object's lock, and any bucket's, with no entry for it. */
public record Blanket(Mode objects, Mode buckets) {
  public static final Blanket NONE = new Blanket(Mode.NONE, Mode.NONE);

  /** Nothing is known of the node. */
  public static final Blanket ALL = new Blanket(Mode.WRITE, Mode.WRITE);

  public boolean covers(long lock, Mode mode) {
    return (Ids.isBucket(lock) ? buckets : objects).covers(mode);
  }

  /** Returns one that has this mode for all locks of the same kind as this lock. */
  public Blanket with(long lock, Mode mode) {
    return Ids.isBucket(lock) ? new Blanket(objects, mode) : new Blanket(mode, buckets);
  }

  /** Returns what both cover. */
  public Blanket within(Blanket other) {
    return new Blanket(
        objects.covers(other.objects) ? other.objects : objects,
        buckets.covers(other.buckets) ? other.buckets : buckets);
  }

  void write(Output out) {
    out.writeChoice(objects).writeChoice(buckets);
  }

  static Blanket read(Input in) {
    return new Blanket(Mode.read(in), Mode.read(in));
  }
}
