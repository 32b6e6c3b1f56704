package io.oneheap.server;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import java.util.ArrayList;
import java.util.List;

/**
 * A server's status, with what metrics and probes need beyond it. Only an active has mirrors in
 * step, unsaved bytes and hot locks, and only it adds to the two distributions.
 *
 * @param catchUpDoneBytes how much of {@code catchUpTotalBytes} it has
 * @param activations how often this process has become the active
 * @param leaseExpiries how many nodes it has expired for their silence
 * @param unfinishedSections how many sections their nodes left with only part of the work saved
 * @param saves the time from logging a batch to saving it
 * @param lockWaits the time that a node spent in a lock's queue before its grant
 */
public record Vitals(
    ServerStatus status,
    long mirrorsInStep,
    long freeDiskBytes,
    long catchUpDoneBytes,
    long catchUpTotalBytes,
    long unsavedBytes,
    long activations,
    long leaseExpiries,
    long unfinishedSections,
    Durations saves,
    Durations lockWaits,
    List<Queued> hotLocks) {

  /** A lock that nodes have queued for: how often, and how long in all, within the last period. */
  public record Queued(long lock, long handOffs, long waitNanos, long periodNanos) {}

  byte[] toFrame() {
    Output out = new Output().writeSized(new Input(status.toFrame())).writeVar(mirrorsInStep);
    out.writeSigned(freeDiskBytes).writeVar(catchUpDoneBytes).writeVar(catchUpTotalBytes);
    out.writeVar(unsavedBytes)
        .writeVar(activations)
        .writeVar(leaseExpiries)
        .writeVar(unfinishedSections);
    saves.write(out);
    lockWaits.write(out);
    out.writeVar(hotLocks.size());
    for (Queued hot : hotLocks) {
      out.writeVar(hot.lock).writeVar(hot.handOffs);
      out.writeVar(hot.waitNanos).writeVar(hot.periodNanos);
    }
    return out.toArray();
  }

  public static Vitals read(Input in) {
    return new Vitals(
        ServerStatus.read(in.readSized()),
        in.readVar(),
        in.readSigned(),
        in.readVar(),
        in.readVar(),
        in.readVar(),
        in.readVar(),
        in.readVar(),
        in.readVar(),
        Durations.read(in),
        Durations.read(in),
        readHotLocks(in));
  }

  private static List<Queued> readHotLocks(Input in) {
    List<Queued> locks = new ArrayList<>();
    for (int count = in.readCount(Integer.MAX_VALUE); count > 0; count--) {
      locks.add(new Queued(in.readVar(), in.readVar(), in.readVar(), in.readVar()));
    }
    return locks;
  }
}
