package io.oneheap.protocol;

import java.util.ArrayList;
import java.util.List;

/**
 * What one stripe must know about a batch over several stripes, besides its own share of the
 * changes.
 *
 * @param participants all the batch's parts, this one too
 * @param locks the locks on this stripe that the batch was published under
 * @param callers other nodes' incarnations on this stripe, which must still be live
 * @param done every part that the writer has sent to this stripe, up to this number, is decided on
 *     all its participants, and that is saved. So nobody will ask about it again.
 */
public record Part(
    List<Participant> participants, List<Long> locks, List<Long> callers, long done) {
  /** Stands for the stamp of a batch that was aborted. */
  public static final long ABORTED = 0;

  public Output write(Output out) {
    out.writeVar(participants.size());
    participants.forEach(participant -> participant.write(out));
    out.writeVar(locks.size());
    locks.forEach(out::writeVar);
    out.writeVar(callers.size());
    callers.forEach(out::writeFixed);
    return out.writeVar(done);
  }

  public static Part read(Input in) {
    List<Participant> participants = new ArrayList<>(2);
    for (int left = in.readCount(Ids.PARTITIONS); left > 0; left--) {
      participants.add(Participant.read(in));
    }
    List<Long> locks = new ArrayList<>(2);
    for (int left = in.readCount(Integer.MAX_VALUE); left > 0; left--) {
      locks.add(Ids.read(in));
    }
    List<Long> callers = new ArrayList<>(0);
    for (int left = in.readCount(Integer.MAX_VALUE); left > 0; left--) {
      callers.add(in.readFixed());
    }
    return new Part(participants, locks, callers, in.readVar());
  }
}
