package io.oneheap.bench;

import java.util.Locale;

/** What a run can break. A freeze leaves sockets open, as a power cut or a cut cable does. */
public enum Fault {
  KILL_ACTIVE,
  FREEZE_ACTIVE,
  /** The active hands over to a mirror, as planned. */
  SWITCHOVER,
  KILL_MIRROR,
  FREEZE_MIRROR,
  /** Kills a mirror, erases its disk and starts it again. */
  WIPE_MIRROR,
  KILL_NODE,
  FREEZE_NODE,
  KILL_ACTIVE_AND_NODE;

  /** Returns whether the fault strikes a node, so that a run needs another to watch from. */
  public boolean strikesNode() {
    return this == KILL_NODE || this == FREEZE_NODE || this == KILL_ACTIVE_AND_NODE;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
