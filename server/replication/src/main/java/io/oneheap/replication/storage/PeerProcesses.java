package io.oneheap.replication.storage;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * The processes that a server has met, by the random id that each draws at its start. A process
 * whose place a later one has taken may still run, as on a machine that hung. It knows nothing of
 * what its successor has promised or saved, so it must never count again. Immutable.
 *
 * @param latest for each index, the process last met there, or 0
 * @param replaced the processes whose places others have taken, oldest first
 */
public record PeerProcesses(List<Long> latest, List<Long> replaced) {
  public static final int MAX_REPLACED = 400;

  static final int PLACES = 3;
  static final PeerProcesses NONE = new PeerProcesses(Collections.nCopies(PLACES, 0L), List.of());

  public boolean isReplaced(long process) {
    return replaced.contains(process);
  }

  /** Notes that a process has the place of this index, and so has replaced any other. */
  public PeerProcesses with(int index, long process) {
    List<Long> now = new ArrayList<>(latest);
    long before = now.set(index, process);
    return new PeerProcesses(List.copyOf(now), replaced)
        .withReplaced(before == 0 || before == process ? List.of() : List.of(before));
  }

  public PeerProcesses withReplaced(List<Long> more) {
    List<Long> all = Stream.concat(replaced.stream(), more.stream()).distinct().toList();
    return new PeerProcesses(
        latest, all.subList(Math.max(0, all.size() - MAX_REPLACED), all.size()));
  }
}
