package io.oneheap.stripe.garbage;

import io.oneheap.protocol.MalformedException;
import io.oneheap.protocol.message.CycleMessages;
import io.oneheap.store.garbage.Marking;
import io.oneheap.stripe.commit.SavedState;
import io.oneheap.stripe.link.OtherStripes;
import io.oneheap.stripe.log.Appender;
import io.oneheap.stripe.member.MemberNode;
import io.oneheap.stripe.metrics.Counters;
import io.oneheap.stripe.pipeline.Pipeline;
import io.oneheap.stripe.settings.ServerSettings;
import java.util.Collection;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Joins this stripe's {@link GarbageCollector} to the others', during one view. It starts cycles,
 * passes messages to the collector or the {@link CycleLeader}, and gives a cycle up if any may have
 * been lost. A stripe that is alone only talks to itself.
 */
public final class Cycles {
  static final int LEADER = 0;

  /** How often a stripe repeats its wish for a cycle, or for a verdict. */
  private static final int TICKS_BETWEEN_REQUESTS = 20;

  public final GarbageCollector collector;
  final Purges purges = new Purges();
  private final SavedState saved;
  private final Appender log;
  private final OtherStripes others;
  private final int self;

  private final @Nullable CycleLeader leader;
  private int stripes;
  private int ticks;
  private BooleanSupplier isBusy = () -> false;

  /** The leader may still await the answer to this cycle's poll, if that could not be sent. */
  private long lastPolled;

  /** {@code furtherRoots} marks what is live though nothing saved refers to it. */
  public Cycles(
      long view,
      SavedState saved,
      Appender log,
      Pipeline pipeline,
      OtherStripes others,
      Collection<MemberNode> members,
      Consumer<Marking> furtherRoots,
      ServerSettings settings,
      Counters counters) {
    this.saved = saved;
    this.log = log;
    this.others = others;
    this.self = settings.stripe();
    this.stripes = saved.stripes().count();

    this.leader = self == LEADER ? new CycleLeader(view, stripes, this::send) : null;
    this.collector =
        new GarbageCollector(
            this, saved, log, pipeline, others, members, furtherRoots, settings, counters);
    others.whenReached(stripe -> giveUp());
  }

  /** Counts only time in which the log could save, since no node can rejoin otherwise. */
  public void tick(long elapsedNanos) {
    boolean isDue = collector.tick(elapsedNanos);
    boolean mayAsk = ++ticks % TICKS_BETWEEN_REQUESTS == 0;
    if (!others.allAgree()) {
      if (collector.cycle() != 0) {
        giveUp();
      }
    } else if (isDue && (mayAsk || self == LEADER)) {
      send(LEADER, CycleMessages::wantCycle);
    }
    if (mayAsk && collector.promised() != 0) {
      send(LEADER, to -> to.askVerdict(collector.promised()));
    }
  }

  /** A cycle is among one list's stripes. */
  public void stripesChanged() {
    if (stripes != saved.stripes().count()) {
      giveUp();
      stripes = saved.stripes().count();
      if (leader != null) {
        leader.setStripes(stripes);
      }
    }
  }

  /** Has the stripe join no cycle, so that none can run, while something holds. */
  public void pauseWhile(BooleanSupplier condition) {
    isBusy = condition;
  }

  /** Gives up the present cycle, since that now holds. */
  public void pause() {
    giveUp();
    collector.voidDoubts();
    purges.voidAll();
  }

  /** Begins to wait for what is unreachable now to be freed. Earlier marks would keep some. */
  public Purges.Purge purge() {
    giveUp();
    saved.store().marking().abandon();
    return purges.add();
  }

  /** After {@link #pause}, returns whether the stripe has carried out any verdict that binds it. */
  public boolean isPaused() {
    return collector.isIdle();
  }

  boolean isLeader() {
    return self == LEADER;
  }

  boolean isAlone() {
    return saved.stripes().count() == 1;
  }

  boolean mayJoin() {
    return !isBusy.getAsBoolean();
  }

  void giveUp() {
    collector.dropCycle();
    if (leader != null) {
      leader.abandon();
    } else if (lastPolled != 0) {
      send(LEADER, to -> to.abandon(lastPolled));
    }
  }

  void send(int stripe, Consumer<CycleMessages> message) {
    if (stripe == self) {
      message.accept(from(self));
    } else {
      others.send(stripe, peer -> message.accept(peer.cycles()));
    }
  }

  /** Hears that this stripe, the leader, has logged a cycle's verdict. */
  void condemned(long cycle) {
    leader().condemned();
    for (int stripe = LEADER + 1; stripe < stripes; stripe++) {
      tellVerdict(stripe, cycle);
    }
  }

  /** The cycle is not running, so once this view is confirmed its fate is saved and final. */
  private void tellVerdict(int stripe, long cycle) {
    log.afterConfirmation(() -> send(stripe, to -> to.verdict(cycle, saved.cycle() == cycle)));
  }

  private CycleLeader leader() {
    if (leader == null) {
      throw new MalformedException("only stripe 0 leads garbage collection");
    }
    return leader;
  }

  /** Returns who hears a stripe's messages. */
  public CycleMessages from(int stripe) {
    return new Receiver(stripe);
  }

  private final class Receiver implements CycleMessages {
    private final int from;

    Receiver(int from) {
      this.from = from;
    }

    @Override
    public void wantCycle() {
      if (!leader().isRunning() && others.allAgree()) {
        leader().start();
      }
    }

    @Override
    public void poll(long cycle, Step step) {
      lastPolled = cycle;
      if (step == Step.READY || cycle == collector.cycle()) {
        collector.polled(cycle, step);
      } else {
        send(from, to -> to.abandon(cycle));
      }
    }

    @Override
    public void polled(
        long cycle, long marks, boolean hasDoubts, boolean isHeldUp, boolean doubtsStand) {
      leader().polled(cycle, marks, hasDoubts, isHeldUp, doubtsStand);
    }

    @Override
    public void abandon(long cycle) {
      if (leader != null && leader.isRunning(cycle)) {
        leader.abandon();
      } else if (cycle == collector.cycle()) {
        collector.dropCycle();
      }
    }

    @Override
    public void keep(long cycle, boolean held, long[] ids) {
      ForeignMarks marks = collector.foreignMarks(cycle);
      if (marks != null) {
        marks.open(held);
        saved.store().marking().keepAll(ids);
        collector.followAtOnce(marks);
      }
    }

    @Override
    public void askMaps(long cycle, long[] maps) {
      ForeignMarks marks = collector.foreignMarks(cycle);
      if (marks != null) {
        marks.askedMaps(from, maps, saved.parts());
      } else {
        send(LEADER, to -> to.abandon(cycle));
      }
    }

    @Override
    public void liveMaps(long cycle, long[] maps) {
      ForeignMarks marks = collector.foreignMarks(cycle);
      if (marks != null) {
        marks.answered(maps);
      }
    }

    @Override
    public void askVerdict(long cycle) {
      if (!leader().isRunning(cycle)) {
        tellVerdict(from, cycle);
      }
    }

    @Override
    public void verdict(long cycle, boolean condemns) {
      collector.heardVerdict(cycle, condemns);
    }
  }
}
