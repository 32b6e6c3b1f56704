package io.oneheap.protocol.operator;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import java.util.List;

/**
 * A server's status, with what metrics and probes need beyond it. Only an active has mirrors in
 * step, unsaved bytes and hot locks, and only it adds to the two distributions.
 *
 * @param mirrorsApart whether this active's two mirrors do not reach each other
 * @param catchUpDoneBytes how much of {@code catchUpTotalBytes} it has
 * @param activations how often this process has become the active
 * @param leaseExpiries how many nodes it has expired for their silence
 * @param unfinishedSections how many sections their nodes left with only part of the work saved
 * @param saves the time from logging a batch to saving it
 * @param lockWaits the time that a node spent in a lock's queue before its grant
 * @param objectsPercent how much of the Java heap's room for objects is taken, rounded down. Older
 *     releases neither send nor read it
 */
public record Vitals(
    ServerStatus status,
    long mirrorsInStep,
    boolean mirrorsApart,
    long freeDiskBytes,
    long catchUpDoneBytes,
    long catchUpTotalBytes,
    long unsavedBytes,
    long activations,
    long leaseExpiries,
    long unfinishedSections,
    Parts parts,
    Durations saves,
    Durations lockWaits,
    List<Queued> hotLocks,
    long objectsPercent) {

  /**
   * The parts of batches over several stripes. The first three count this server's work as active.
   *
   * @param resolved those that it decided by asking other stripes
   * @param commitsKept those that are committed, and that a node or a stripe may yet ask about
   */
  public record Parts(
      long prepared, long aborted, long resolved, long undecided, long commitsKept) {
    private void write(Output out) {
      out.writeVar(prepared).writeVar(aborted).writeVar(resolved);
      out.writeVar(undecided).writeVar(commitsKept);
    }

    private static Parts read(Input in) {
      return new Parts(in.readVar(), in.readVar(), in.readVar(), in.readVar(), in.readVar());
    }
  }

  /** A lock that nodes have queued for: how often, and how long in all, within the last period. */
  public record Queued(long lock, long handOffs, long waitNanos, long periodNanos) {
    private void write(Output out) {
      out.writeVar(lock).writeVar(handOffs).writeVar(waitNanos).writeVar(periodNanos);
    }

    private static Queued read(Input in) {
      return new Queued(in.readVar(), in.readVar(), in.readVar(), in.readVar());
    }
  }

  public void write(Output out) {
    status.write(out);
    out.writeVar(mirrorsInStep).writeBoolean(mirrorsApart);
    out.writeSigned(freeDiskBytes).writeVar(catchUpDoneBytes).writeVar(catchUpTotalBytes);
    out.writeVar(unsavedBytes)
        .writeVar(activations)
        .writeVar(leaseExpiries)
        .writeVar(unfinishedSections);
    parts.write(out);
    saves.write(out);
    lockWaits.write(out);
    Reply.writeList(out, hotLocks, Queued::write);
    out.writeVar(objectsPercent);
  }

  static Vitals read(Input in) {
    return new Vitals(
        ServerStatus.read(in),
        in.readVar(),
        in.readBoolean(),
        in.readSigned(),
        in.readVar(),
        in.readVar(),
        in.readVar(),
        in.readVar(),
        in.readVar(),
        in.readVar(),
        Parts.read(in),
        Durations.read(in),
        Durations.read(in),
        Reply.readList(in, Queued::read),
        in.hasRemaining() ? in.readVar() : 0);
  }
}
