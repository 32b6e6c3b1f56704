package io.oneheap.stripe.moves;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Partitions;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Tenures;
import io.oneheap.protocol.message.MoveMessages;
import io.oneheap.protocol.net.StripeList;
import io.oneheap.protocol.operator.Holdings;
import io.oneheap.protocol.operator.Holdings.State;
import io.oneheap.store.ObjectStore;
import io.oneheap.store.Transit;
import io.oneheap.stripe.commit.SavedPartitions;
import io.oneheap.stripe.commit.SavedPartitions.Incoming;
import io.oneheap.stripe.member.NodeStream;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * The stripe's part in moves during one view: one at a time, as the source of a {@link Departure}
 * or the target of an {@link Arrival}. It passes each message to the move that it is about.
 */
public final class Moves {
  /** How often a stripe repeats a message that may have been lost. */
  static final long REPEAT_NANOS = 100_000_000;

  /** A move ends when its other side is silent for this long. */
  static final long SILENCE_NANOS = 5_000_000_000L;

  private final Features active;
  private final TenureExchange tenures;
  private final Eraser eraser;

  // The last of each, running or not.
  private @Nullable Departure departure;
  private @Nullable Arrival arrival;

  public Moves(Features active) {
    this.active = active;
    this.tenures = new TenureExchange(active);
    this.eraser = new Eraser(active);
    active.cycles().pauseWhile(() -> delay().isPresent());
    Incoming inherited = active.partitions().incoming();
    if (inherited != null) {
      arrival = new Arrival(active, inherited);
      arrival.refuse("has a new active");
    }
  }

  /**
   * Says why the stripe can join neither a move nor a cycle of garbage collection, if so. Marks and
   * doubts do not travel, and a cycle needs every stripe to know who owns what.
   */
  private Optional<String> delay() {
    if (departure != null && departure.isRunning()) {
      return Optional.of(
          "is giving " + departure.order.partitions() + " to stripe " + departure.order.target());
    } else if (arrival != null && !arrival.isOver()) {
      return Optional.of(arrival.describe());
    }
    OptionalInt dissenter = tenures.dissenters().findFirst();
    if (dissenter.isPresent()) {
      return Optional.of("is comparing its partitions with stripe " + dissenter.getAsInt());
    } else if (tenures.isHandingOver() || active.partitions().isRecovered()) {
      return Optional.of("is saving its partitions");
    }
    return active.partitions().hasForeignObjects()
        ? Optional.of("is erasing its copy of " + active.saved().store().transit().hidden())
        : Optional.empty();
  }

  /** Returns whether the stripe owns and awaits no partition, and every other stripe knows that. */
  public boolean haveLeftNothing() {
    return delay().isEmpty() && active.partitions().owned().isEmpty();
  }

  public Holdings report() {
    Partitions owned = active.partitions().owned();
    Transit transit = active.saved().store().transit();
    return new Holdings(
        active.partitions().tenures(),
        owned,
        Partitions.ALL.stream()
            .mapToObj(each -> owned.contains(each) ? transit.bytesOf(each) : 0)
            .toList(),
        delay().orElse(""),
        departure == null ? null : departure.report());
  }

  /** Says why a move cannot begin, if so. */
  public Optional<String> objectionTo(Partitions partitions, int target, long bytesPerSecond) {
    int self = active.settings().stripe();
    if (target == self || !active.saved().stripes().has(target) || !active.clock().isStriped()) {
      return Optional.of("Stripe " + self + " knows no other stripe " + target + ".");
    } else if (partitions.isEmpty() || !partitions.minus(active.partitions().owned()).isEmpty()) {
      return Optional.of("Stripe " + self + " does not own all of those partitions.");
    } else if (bytesPerSecond <= 0) {
      return Optional.of("The rate must be positive.");
    }
    return delay().map(why -> "Stripe " + self + " " + why + ". Try again.");
  }

  /**
   * Begins a move to which there is no objection, and returns its number. The view's era is saved.
   */
  public long begin(Partitions partitions, int target, long bytesPerSecond) {
    Order order = new Order(active.tokens().next(), partitions, target, bytesPerSecond);
    departure = new Departure(active, tenures, order);
    active.cycles().pause();
    return order.move();
  }

  public void tick(long elapsedNanos) {
    tenures.tick(elapsedNanos);
    if (departure != null && departure.isRunning()) {
      departure.tick(elapsedNanos);
    }
    if (arrival != null) {
      arrival.tick(elapsedNanos);
    }
    if (mayErase()) {
      eraser.proceed();
    } else {
      eraser.rest();
    }
  }

  /** A source keeps its copy until the target has saved that it owns the partitions. */
  private boolean mayErase() {
    return active.partitions().hasForeignObjects()
        && active.partitions().incoming() == null
        && tenures.dissenters().findAny().isEmpty();
  }

  /** Returns whether a move may be under way. It watches every record, and needs both halves. */
  public boolean isUnderWay() {
    return (departure != null && departure.isRunning())
        || (arrival != null && !arrival.isOver())
        || active.partitions().hasForeignObjects();
  }

  /** Comes after each pass over the saved records. */
  public void afterPass() {
    if (departure != null) {
      departure.afterPass();
    }
  }

  /** Hears of a batch that has just been given to the store. */
  public void changed(long stamp, Premises premises, Input changes, ObjectStore.Outcome outcome) {
    if (departure != null && departure.isRunning() && !outcome.changed().isEmpty()) {
      departure.changed(stamp, premises, changes, outcome.changed());
    }
  }

  public void callsEnded(NodeStream node, long tenure) {
    Optional.ofNullable(departure)
        .flatMap(move -> move.lullFor(tenure))
        .ifPresent(lull -> lull.callsEnded(node));
  }

  public void batchesEnded(NodeStream node, long tenure) {
    Optional.ofNullable(departure)
        .flatMap(move -> move.lullFor(tenure))
        .ifPresent(lull -> lull.batchesEnded(node));
  }

  /**
   * Returns whether a node's check-in must wait for the log. The node may be the first to bring the
   * source's decision, and the only one if the source has died since.
   */
  public boolean delaysCheckIn(Tenures believed) {
    takeIfGiven(believed);
    return tenures.isHandingOver();
  }

  /** Returns whether a node's table gives this stripe just what it owns, at the same tenures. */
  public boolean agreesWith(Tenures believed) {
    SavedPartitions saved = active.partitions();
    if (saved.tenures().agreesWith(believed)) {
      return true;
    }
    Partitions owned = saved.owned();
    return owned.equals(saved.ownedBy(believed, active.settings().stripe()))
        && owned.stream().allMatch(each -> saved.tenures().of(each) == believed.of(each));
  }

  private void takeIfGiven(Tenures table) {
    Partitions given = arrival == null ? Partitions.NONE : arrival.takeIfGiven(table);
    if (!given.isEmpty()) {
      tenures.take(given, table);
    }
  }

  /** Returns who hears a stripe's messages. */
  public MoveMessages.ToPeer from(int stripe) {
    return new Receiver(stripe);
  }

  private final class Receiver implements MoveMessages.ToPeer {
    private final int from;

    Receiver(int from) {
      this.from = from;
    }

    private Optional<Departure> departure(long move) {
      return Optional.ofNullable(departure)
          .filter(own -> own.isRunning() && own.order.move() == move && own.order.target() == from);
    }

    private Optional<Arrival> arrival(long move) {
      return Optional.ofNullable(arrival).filter(own -> own.is(from, move));
    }

    @Override
    public void compare(Tenures theirs, boolean wantsAnswer) {
      tenures.compared(from, theirs, wantsAnswer);
      takeIfGiven(theirs);
      tenures.learn(theirs);
    }

    @Override
    public void propose(
        long move, Partitions partitions, long storeBytes, long sentBytes, long pastFrom) {
      if (arrival(move).isEmpty()) {
        Optional<String> objection = objectionToTaking(partitions);
        if (objection.isPresent()) {
          active.send(from, to -> to.refuse(move, false, objection.get()));
          return;
        }
        arrival = new Arrival(active, new Incoming(from, move, partitions, 0, 0));
        active.cycles().pause();
      }
      arrival(move).ifPresent(own -> own.proposed(storeBytes, sentBytes, pastFrom));
    }

    private Optional<String> objectionToTaking(Partitions partitions) {
      StripeList list = active.saved().stripes();
      if (!list.has(from) || !active.clock().isStriped()) {
        return Optional.of("does not know of stripe " + from + " yet");
      } else if (list.isShrinking() && active.settings().stripe() == list.count() - 1) {
        return Optional.of("is being removed");
      }
      return partitions.stream().anyMatch(active.partitions().owned()::contains)
          ? Optional.of("owns some of them itself")
          : delay();
    }

    @Override
    public void carry(long move, long offset, Input bytes) {
      arrival(move).ifPresent(own -> own.carry(offset, bytes));
    }

    @Override
    public void copied(long move, long savedBytes, boolean isSet, long nodes) {
      departure(move).ifPresent(own -> own.copied(savedBytes, isSet, nodes));
    }

    @Override
    public void finish(long move, long sentBytes, long tenure) {
      arrival(move).ifPresent(own -> own.finish(sentBytes, tenure));
    }

    @Override
    public void ready(long move, long tenure, long stamp) {
      departure(move).ifPresent(own -> own.ready(tenure, stamp));
    }

    @Override
    public void movedGrants(long move, long tenure, long node, Input grants) {
      arrival(move).ifPresent(own -> own.movedGrants(tenure, node, grants));
    }

    @Override
    public void refuse(long move, boolean isFull, String reason) {
      departure(move)
          .ifPresentOrElse(
              own ->
                  own.end(
                      isFull ? State.NO_ROOM : State.CALLED_OFF, "stripe " + from + " " + reason),
              () -> tenures.tellEnded(from, move));
    }

    @Override
    public void ended(long move, Tenures table) {
      takeIfGiven(table);
      arrival(move).ifPresent(Arrival::drop);
    }
  }
}
