package io.oneheap.admin.moves;

import io.oneheap.admin.moves.Plan.Step;
import io.oneheap.protocol.net.Topology;
import io.oneheap.protocol.operator.Holdings;
import io.oneheap.protocol.operator.Holdings.Move;
import io.oneheap.protocol.operator.Holdings.State;
import io.oneheap.protocol.operator.Request;
import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.transport.Security;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Brings a running heap to a {@link Plan}, one move at a time. It keeps no state: each move runs on
 * its source, and each step starts from what the stripes then own. So it may be killed and
 * repeated. The exceptions' messages are fit to show.
 */
public final class Rebalance {
  public static final long DEFAULT_BYTES_PER_SECOND = 50 << 20;

  private static final long POLL_MILLIS = 100;
  private static final long TELL_NANOS = Duration.ofSeconds(5).toNanos();

  /** It gives up when a stripe has not answered for this long. */
  private static final long OUTAGE_NANOS = Duration.ofSeconds(30).toNanos();

  private static final long COLLECTION_NANOS = Duration.ofMinutes(2).toNanos();
  private static final int MOST_FAILURES = 5;

  private final StripeActives actives;
  private final long bytesPerSecond;
  private final Consumer<String> progress;
  private String lastTold = "";
  private long toldAtNanos;

  /** {@code progress} hears lines for the operator. */
  public Rebalance(Topology topology, Security security, Consumer<String> progress) {
    this(topology, security, DEFAULT_BYTES_PER_SECOND, progress);
  }

  public Rebalance(
      Topology topology, Security security, long bytesPerSecond, Consumer<String> progress) {
    this.actives = new StripeActives(topology, security);
    this.bytesPerSecond = bytesPerSecond;
    this.progress = progress;
  }

  /** Returns once the first so many stripes are even, and all later ones own nothing. */
  public List<Step> even(int stripes) throws IOException {
    return follow(Plan.even(awaitRest(), stripes));
  }

  /** Returns each stripe's holdings, once none has a move under way or to clean up after. */
  public List<Holdings> awaitRest() throws IOException {
    for (long sinceNanos = System.nanoTime(); ; pause()) {
      List<Holdings> stripes = patiently(() -> actives.askAll(Request.holdings()));
      Optional<String> delay = delayOf(stripes);
      if (delay.isEmpty()) {
        return stripes;
      } else if (System.nanoTime() - sinceNanos > TELL_NANOS / 5) {
        tell(delay.get(), "  " + delay.get());
      }
    }
  }

  private static Optional<String> delayOf(List<Holdings> stripes) {
    for (int stripe = 0; stripe < stripes.size(); stripe++) {
      if (!stripes.get(stripe).delay().isEmpty()) {
        return Optional.of("stripe " + stripe + " " + stripes.get(stripe).delay());
      } else if (!stripes.get(stripe).tenures().agreesWith(stripes.get(0).tenures())) {
        return Optional.of("a move has just ended");
      }
    }
    return Optional.empty();
  }

  /** Returns the moves that a plan needs now. Throws if they would overfill a stripe. */
  public List<Step> preview(Plan plan) throws IOException {
    List<Step> steps = plan.stepsFrom(awaitRest());
    List<ServerStatus> statuses = statuses();
    long[] gains = new long[statuses.size()];
    for (Step step : steps) {
      gains[step.source()] -= step.bytes();
      gains[step.target()] += step.bytes();
    }
    for (int stripe = 0; stripe < gains.length; stripe++) {
      ServerStatus.Contents held = statuses.get(stripe).contents();
      long room =
          held.capacityBytes() - held.capacityBytes() / Holdings.SPARE_SHARE - held.storeBytes();
      if (gains[stripe] > Math.max(0, room)) {
        throw new IOException(
            String.format(
                Locale.ROOT,
                "Stripe %d would gain %,.1f MiB, and has room for %,.1f. Nothing was moved. Restart its servers with a larger --capacity, or add a stripe.",
                stripe,
                gains[stripe] / 0x1p20,
                Math.max(0, room) / 0x1p20));
      }
    }
    return steps;
  }

  /** Makes the moves that a plan needs, and returns them. */
  public List<Step> follow(Plan plan) throws IOException {
    List<Step> all = preview(plan);
    int failures = 0;
    for (List<Step> left = all; !left.isEmpty(); ) {
      Step step = left.get(0);
      progress.accept(
          "Move %d of %d: %s"
              .formatted(Math.max(1, all.size() - left.size() + 1), all.size(), step));
      Optional<String> failure = make(step);
      left = plan.stepsFrom(awaitRest());
      failures = failure.isEmpty() ? 0 : failures + 1;
      if (failures >= MOST_FAILURES && !left.isEmpty()) {
        throw new IOException(failure.get() + " Nothing is lost. Run the command again to go on.");
      }
      failure.ifPresent(why -> progress.accept("  " + why));
      if (failure.isEmpty() && !left.isEmpty()) {
        letGarbageGo();
      }
    }
    return all;
  }

  /** Returns why the move may not have taken place. */
  private Optional<String> make(Step step) throws IOException {
    long number;
    try {
      number =
          actives.ask(
              step.source(), Request.move(step.partitions(), step.target(), bytesPerSecond));
    } catch (IOException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
    while (true) {
      pause();
      Move move = patiently(() -> actives.ask(step.source(), Request.holdings())).move();
      if (move == null || move.number() != number) {
        return Optional.of("Stripe " + step.source() + " has a new active, or another order.");
      } else if (move.state() == State.NO_ROOM) {
        throw new IOException(
            "Stripe %d has no room for %s, which stay where they were. Restart its servers with a larger --capacity, or add a stripe."
                .formatted(step.target(), step.partitions()));
      } else if (move.state() != State.RUNNING) {
        return move.state() == State.DONE
            ? Optional.empty()
            : Optional.of("The move was called off: " + move.step() + ".");
      }
      tell(move.step(), "  " + move.progress());
    }
  }

  /**
   * No garbage is collected during a move, so a heap that is short of room gets a cycle between
   * two.
   */
  private void letGarbageGo() throws IOException {
    List<ServerStatus> before = statuses();
    if (before.stream()
        .map(ServerStatus::contents)
        .anyMatch(held -> held.storeBytes() > held.capacityBytes() / 4 * 3)) {
      long sinceNanos = System.nanoTime();
      while (statuses().get(0).counters().garbageCycles()
              == before.get(0).counters().garbageCycles()
          && System.nanoTime() - sinceNanos < COLLECTION_NANOS) {
        tell("garbage", "  letting garbage be collected, since a stripe is short of room");
        pause();
      }
    }
  }

  private List<ServerStatus> statuses() throws IOException {
    return patiently(() -> actives.askAll(Request.status()));
  }

  private interface Question<T> {
    T ask() throws IOException;
  }

  /** Repeats a question through a failover. */
  private <T> T patiently(Question<T> question) throws IOException {
    for (long sinceNanos = System.nanoTime(); ; pause()) {
      try {
        return question.ask();
      } catch (IOException e) {
        if (System.nanoTime() - sinceNanos > OUTAGE_NANOS) {
          throw new IOException(
              e.getMessage() + " Moves need every stripe. Run the command again once it is back.",
              e);
        }
        tell("outage", "  " + e.getMessage());
      }
    }
  }

  /** Tells a line if its topic is new, or was last told a while ago. */
  private void tell(String topic, String line) {
    if (!topic.equals(lastTold) || System.nanoTime() - toldAtNanos > TELL_NANOS) {
      lastTold = topic;
      toldAtNanos = System.nanoTime();
      progress.accept(line);
    }
  }

  private static void pause() throws InterruptedIOException {
    try {
      Thread.sleep(POLL_MILLIS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("The command was stopped. A move under way ends by itself.");
    }
  }
}
