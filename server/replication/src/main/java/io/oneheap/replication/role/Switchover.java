package io.oneheap.replication.role;

import io.oneheap.replication.base.Timing;
import io.oneheap.replication.link.Message.Invite;

/**
 * An active's planned handing over. It appends no more, but goes on leading, so that nobody else
 * stands. Once its successor has been sent the whole log, no log outranks that one's, and it is
 * invited to stand. The election is an ordinary one, so safety does not rest on any of this.
 */
final class Switchover {
  private final Timing timing;
  private final MirrorStream successor;
  private final Invite invite;
  private final long logEnd;
  private final long startNanos;
  private boolean invited;

  Switchover(Timing timing, MirrorStream successor, Invite invite, long logEnd) {
    this.timing = timing;
    this.successor = successor;
    this.invite = invite;
    this.logEnd = logEnd;
    this.startNanos = timing.nowNanos();
  }

  void advance() {
    if (!invited) {
      successor.send(successor, true, 0, logEnd);
      invited = successor.sent() >= logEnd;
      if (invited) {
        successor.link().send(invite);
      }
    }
  }

  boolean hasFailed() {
    return successor.link().isClosed() || timing.since(startNanos) > timing.patienceNanos();
  }
}
