package io.oneheap.stripe.listing;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Output;
import java.util.function.LongFunction;

/** Writes and reads the changes to listings that a record, or a snapshot's chunk, carries. */
public final class ListChanges {
  /** The changes that follow are to this incarnation's listing. */
  private static final int NODE = 0;

  private static final int ENTRY = 1;
  private static final int BLANKET = 2;

  /** Says how many entries are to come, since a set fills slowly from another in its order. */
  private static final int SIZES = 3;

  private final Output out;
  private long incarnation;
  private boolean namesNode;

  public ListChanges(Output out) {
    this.out = out;
  }

  public void entry(long node, long lock, Mode mode) {
    begin(node, ENTRY).writeChoice(mode).writeVar(lock);
  }

  public void blanket(long node, Blanket blanket) {
    blanket.write(begin(node, BLANKET));
  }

  void sizes(long node, Listing listing) {
    begin(node, SIZES).writeVar(listing.reads.size()).writeVar(listing.writes.size());
  }

  private Output begin(long node, int kind) {
    if (!namesNode || node != incarnation) {
      out.writeByte(NODE).writeFixed(node);
      incarnation = node;
      namesNode = true;
    }
    return out.writeByte(kind);
  }

  static void apply(Input in, LongFunction<Listing> listings) {
    Listing listing = new Listing(Blanket.ALL);
    while (in.hasRemaining()) {
      int kind = in.readByte();
      switch (kind) {
        case NODE -> listing = listings.apply(in.readFixed());
        case ENTRY -> {
          Mode mode = Mode.read(in);
          listing.setEntry(in.readVar(), mode);
        }
        case BLANKET -> listing.blanket = Blanket.read(in);
        case SIZES -> {
          listing.reads.ensureCapacity(in.readInt(Integer.MAX_VALUE));
          listing.writes.ensureCapacity(in.readInt(Integer.MAX_VALUE));
        }
        default -> throw new IllegalStateException("A listing has a change of kind " + kind);
      }
    }
  }
}
