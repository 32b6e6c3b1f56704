package io.oneheap.protocol;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The owner of each partition that has ever moved, as far as one stripe or node knows. Any other
 * partition is where the heap's founding put it. This is immutable.
 *
 * <p>Each move gives its partitions a higher number, their <i>tenure</i>. So tables merge in any
 * order, and the highest tenure names the owner.
 */
public final class Tenures {
  /** The table of a heap in which nothing has moved. */
  public static final Tenures FIRST =
      new Tenures(new long[Ids.PARTITIONS], new byte[Ids.PARTITIONS], 0);

  private final long[] tenures;
  private final byte[] owners;
  private final long stamp;

  /** Every check-in sends the table, so it is encoded once. */
  private volatile @Nullable Input encoded;

  private Tenures(long[] tenures, byte[] owners, long stamp) {
    this.tenures = tenures;
    this.owners = owners;
    this.stamp = stamp;
  }

  /** Returns a partition's tenure, which is 0 until it moves. */
  public long of(int partition) {
    return tenures[partition];
  }

  public boolean hasMoved(int partition) {
    return tenures[partition] != 0;
  }

  public boolean hasMoves() {
    return stamp != 0;
  }

  /** Returns the owner of a partition that {@link #hasMoved}. */
  public int movedTo(int partition) {
    return owners[partition];
  }

  /** Returns the owner of an object or a lock, in a heap that was founded with so many stripes. */
  public int stripeOf(long id, int founders) {
    int partition = Ids.partition(id);
    return hasMoves() && hasMoved(partition) ? owners[partition] : partition % founders;
  }

  /** Returns a stamp above all that these partitions' earlier owners had given or vouched for. */
  public long stamp() {
    return stamp;
  }

  /** Returns the table after a move that was decided at a stamp. */
  public Tenures after(Partitions moved, int owner, long tenure, long decidedAt) {
    Tenures next = copyWithStamp(decidedAt);
    moved.stream().forEach(partition -> next.set(partition, owner, tenure));
    return next;
  }

  /** Returns the partitions of which another table knows a later move. */
  public Partitions newsIn(Tenures other) {
    return Partitions.where(partition -> other.tenures[partition] > tenures[partition]);
  }

  public Tenures merge(Tenures other) {
    return merge(other, newsIn(other));
  }

  /** Takes some of another table's {@linkplain #newsIn news}. */
  public Tenures merge(Tenures other, Partitions news) {
    if (news.isEmpty()) {
      return this;
    }
    Tenures next = copyWithStamp(other.stamp);
    news.stream().forEach(each -> next.set(each, other.owners[each], other.tenures[each]));
    return next;
  }

  /** Returns whether both tables know of the same moves. */
  public boolean agreesWith(Tenures other) {
    return Arrays.equals(tenures, other.tenures);
  }

  private Tenures copyWithStamp(long atLeast) {
    return new Tenures(tenures.clone(), owners.clone(), Math.max(stamp, atLeast));
  }

  private void set(int partition, int owner, long tenure) {
    tenures[partition] = tenure;
    owners[partition] = (byte) owner;
  }

  public Output write(Output out) {
    Input bytes = encoded;
    if (bytes == null) {
      bytes = encode().toInput();
      encoded = bytes;
    }
    return out.writeBytes(bytes);
  }

  /** Writes each move that still counts: its tenure, its owner and its partitions. */
  private Output encode() {
    Output out = new Output().writeVar(stamp);
    for (Partitions left = Partitions.where(this::hasMoved); !left.isEmpty(); ) {
      int first = left.stream().findFirst().orElseThrow();
      Partitions alike =
          Partitions.where(
              each -> tenures[each] == tenures[first] && owners[each] == owners[first]);
      alike.write(out.writeVar(tenures[first]).writeVar(owners[first]));
      left = left.minus(alike);
    }
    return out.writeVar(0);
  }

  public static Tenures read(Input in) {
    Tenures table = FIRST.copyWithStamp(in.readVar());
    for (long tenure = in.readVar(); tenure != 0; tenure = in.readVar()) {
      if (tenure < 0 || !table.hasMoves()) {
        throw new MalformedException("a tenure is out of range");
      }
      int owner = in.readInt(Long.SIZE - 1);
      for (int partition : Partitions.read(in).stream().toArray()) {
        table.set(partition, owner, tenure);
      }
    }
    return table;
  }

  @Override
  public String toString() {
    return "tenures at " + stamp;
  }
}
