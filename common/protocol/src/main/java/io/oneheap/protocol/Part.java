package io.oneheap.protocol;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one stripe must know about a batch over several stripes, besides its own share of the
 * changes.
 *
 * @param participants all the batch's parts, this one too
 * @param locks the locks on this stripe that the batch was published under
 * @param callers other nodes' incarnations on this stripe, which must still be live
 * @param done every part that the writer has sent to this stripe, up to this number, is decided on
 *     all its participants, and that is saved. So nobody will ask about it again.
 * @param reads for a speculation, what it has read on this stripe
 * @param decides whether all the other parts are prepared, so that this one is applied at once
 */
public record Part(
    List<Participant> participants,
    List<Long> locks,
    List<Long> callers,
    long done,
    @Nullable ReadSet reads,
    boolean decides) {
  /** Stands for the stamp of a batch that was aborted. */
  public static final long ABORTED = 0;

  public Part(List<Participant> participants, List<Long> locks, List<Long> callers, long done) {
    this(participants, locks, callers, done, null, false);
  }

  /** Returns the ticket of the part that decides the batch, or 0 if none does. */
  public long ticket() {
    for (Participant participant : participants) {
      if (Participant.isTicket(participant.number())) {
        return participant.number();
      }
    }
    return 0;
  }

  public Output write(Output out) {
    if (reads != null) { // No other part begins with 0, since each has participants.
      reads.write(out.writeVar(0)).writeBoolean(decides);
    }
    out.writeVar(participants.size());
    participants.forEach(participant -> participant.write(out));
    out.writeVar(locks.size());
    locks.forEach(out::writeVar);
    out.writeVar(callers.size());
    callers.forEach(out::writeFixed);
    return out.writeVar(done);
  }

  public static Part read(Input in) {
    int count = in.readCount(Ids.PARTITIONS);
    ReadSet reads = count == 0 ? ReadSet.read(in) : null;
    boolean decides = count == 0 && in.readBoolean();
    List<Participant> participants = new ArrayList<>(2);
    for (int left = count == 0 ? in.readCount(Ids.PARTITIONS) : count; left > 0; left--) {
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
    return new Part(participants, locks, callers, in.readVar(), reads, decides);
  }
}
