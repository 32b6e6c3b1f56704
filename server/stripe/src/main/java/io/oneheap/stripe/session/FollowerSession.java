package io.oneheap.stripe.session;

import io.oneheap.protocol.message.Progress;
import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.operator.Reply;
import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.replication.Replica;
import io.oneheap.replication.backup.LogExport;
import io.oneheap.stripe.commit.SavedState;
import java.util.function.Supplier;

/** Answers an operator's connection that belongs to a backup which follows the heap. */
final class FollowerSession {
  private final Connection connection;
  private final Replica replica;
  private final SavedState saved;
  private final LogExport log;

  FollowerSession(Connection connection, Replica replica, SavedState saved) {
    this.connection = connection;
    this.replica = replica;
    this.saved = saved;
    this.log = replica.exportLog();
  }

  void reach(ActiveView active, Supplier<ServerStatus> status, long stamp, Progress copied) {
    boolean includesCopied = saved.includes(copied);
    active.clock.seen(stamp);
    active.log.afterConfirmation(
        () -> {
          Progress progress = new Progress(saved.eraName(), saved.lastStamp());
          var reach = new Reply.Reach(status.get(), progress, turningPoints(), includesCopied);
          connection.send(Reply.of(reach::write));
        });
  }

  /**
   * Returns a number that rises with each record that rests on what other stripes have saved, in a
   * way that stamps do not show. The follower cuts the logs nowhere near such a record.
   */
  private long turningPoints() {
    return saved.store().verdict().passes()
        + saved.partitions().handovers()
        + saved.stripes().edition();
  }

  void copyLog(long heap, long follower, long from, long to) {
    if (heap == replica.heap()) {
      log.keep(follower, from);
      connection.send(Reply.of(log.next(from, to)::write));
    } else {
      connection.send(Reply.refusal("It holds another heap than the active."));
    }
  }
}
