package io.oneheap.stripe.session;

import io.oneheap.protocol.operator.Reply;
import io.oneheap.replication.Replica;
import io.oneheap.replication.storage.FileWipe;
import io.oneheap.store.MemoryWipe;
import io.oneheap.stripe.commit.SavedState;
import io.oneheap.stripe.garbage.Purges.Purge;
import io.oneheap.stripe.member.MemberNode;
import io.oneheap.stripe.settings.GarbageSettings;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One server's part in {@code oneheap purge}, for one operator's connection. Each request does a
 * little of the work, after a drain, and is answered with what is still awaited. So nothing goes on
 * once the operator has gone.
 */
final class PurgeSession {
  private static final String DONE = "";

  private final Replica replica;
  private final SavedState saved;
  private @Nullable Purge purge;
  private long view;
  private long stampAtStart;
  private @Nullable Wipes wipes;

  private record Wipes(FileWipe files, MemoryWipe memory) {}

  PurgeSession(Replica replica, SavedState saved) {
    this.replica = replica;
    this.saved = saved;
  }

  byte[] collect(ActiveView active, boolean begins) {
    if (begins) {
      close();
      purge = active.cycles.purge();
      view = active.view();
      stampAtStart = saved.lastStamp();
    }
    if (purge == null || view != active.view() || purge.isVoid()) {
      return Reply.refusal("Its active has changed, or objects are moving between stripes.");
    }
    Set<String> holders = new TreeSet<>(purge.holders());
    for (AdmittedNode node : active.admissions.all()) {
      MemberNode member = node.member;
      if (active.snapshots.hasOneBefore(member.stream(), stampAtStart)) {
        holders.add(member.name + " (in an open heap.snapshot)");
      }
    }
    if (!holders.isEmpty()) {
      return awaits("Unreachable data is still held by node " + String.join(", node ", holders));
    } else if (saved.answers().keepsAnyThrough(stampAtStart)) {
      return awaits("It keeps a call's result for a node that has yet to take it");
    }
    return awaits(purge.isDone() ? DONE : "Its garbage is not yet collected");
  }

  byte[] wipe(@Nullable ActiveView active, long position) {
    if (wipes == null) {
      if (replica.status().applied() < position) {
        return awaits("It has yet to catch up");
      }
      wipes = new Wipes(replica.wipe(), saved.store().wipe());
      if (active != null) {
        active.copies.forgetHistories();
      }
    }
    if (wipes.files.isVoid()) {
      return Reply.refusal("It has had to drop some of its log.");
    }
    FileWipe.Stage stage = wipes.files.advance();
    // An earlier snapshot keeps old versions in memory, and earlier moments get their usual time.
    boolean isMemoryDone =
        stage != FileWipe.Stage.SNAPSHOT
            && wipes.files.ageNanos() > GarbageSettings.DEFAULTS.momentNanos()
            && wipes.memory.advance();
    return awaits(
        switch (stage) {
          case SNAPSHOT -> "It has yet to write a snapshot";
          case MIRRORS -> "A backup, or a server that catches up, still reads its old files";
          case FOLLOWERS -> "A `backup --follow` still needs its old log, or did in the last 10m";
          case DONE -> isMemoryDone ? DONE : "It is overwriting its free memory";
          default -> "It is overwriting its old log";
        });
  }

  void close() {
    if (purge != null) {
      purge.close();
    }
    if (wipes != null) {
      wipes.memory.close();
      wipes = null;
    }
  }

  private static byte[] awaits(String what) {
    return Reply.of(out -> out.writeText(what));
  }
}
