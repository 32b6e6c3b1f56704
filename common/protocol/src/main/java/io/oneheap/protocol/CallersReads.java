package io.oneheap.protocol;

import java.util.ArrayList;
import java.util.List;

/**
 * What a call's thread has read in its section. The body's writes may rest on that.
 *
 * @param restAfter any other object may have been read too, as it was at this stamp. It is {@link
 *     #NEVER} if the list is whole.
 */
public record CallersReads(List<Read> listed, long restAfter) {
  public static final long NEVER = -1;
  public static final int MAX_LISTED = 256;
  public static final CallersReads NONE = new CallersReads(List.of(), NEVER);

  /** The thread has seen an object's changes up to a stamp, and later ones under these locks. */
  public record Read(long id, long stamp, List<Long> locks) {}

  /** Returns the reads that may have been of an object, by a thread with these write locks. */
  public List<Read> of(long id, List<Long> held) {
    List<Read> reads = new ArrayList<>(0);
    for (Read read : listed) {
      if (read.id == id) {
        reads.add(read);
      }
    }
    if (restAfter != NEVER) {
      reads.add(new Read(id, restAfter, held));
    }
    return reads;
  }

  /** Each number is written as its difference from the last, which is often near. */
  public Output write(Output out) {
    out.writeVar(2L * listed.size() + (restAfter == NEVER ? 0 : 1));
    if (restAfter != NEVER) {
      out.writeVar(restAfter);
    }
    Read last = new Read(0, 0, List.of());
    for (Read read : listed) {
      out.writeVar(read.id ^ last.id).writeVar(read.stamp ^ last.stamp).writeVar(read.locks.size());
      read.locks.forEach(out::writeVar);
      last = read;
    }
    return out;
  }

  public static CallersReads read(Input in) {
    int countAndFlag = in.readInt(2 * MAX_LISTED + 1);
    long restAfter = countAndFlag % 2 == 0 ? NEVER : in.readVar();
    List<Read> listed = new ArrayList<>(countAndFlag / 2);
    long id = 0;
    long stamp = 0;
    for (int left = countAndFlag / 2; left > 0; left--) {
      id ^= in.readVar();
      stamp ^= in.readVar();
      List<Long> locks = new ArrayList<>(0);
      for (int more = in.readCount(Shipment.MAX_IDS); more > 0; more--) {
        locks.add(in.readVar());
      }
      listed.add(new Read(id, stamp, locks));
    }
    return new CallersReads(listed, restAfter);
  }
}
