package io.oneheap.cli;

import io.oneheap.admin.console.FollowerVitals;
import io.oneheap.replication.archive.ArchiveWriter;
import io.oneheap.replication.archive.Budget;
import io.oneheap.replication.archive.Moment;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Timer;
import java.util.TimerTask;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tells people, scripts and scrapers how a {@link Follower} fares. */
final class FollowerReport implements Follower.Listener {
  /** What {@code --json} prints. It has no time until there is something to restore. */
  record Line(@Nullable String time, double lagSeconds, long bytes, long maxBytes) {}

  private final Subcommand command;
  private final ArchiveWriter archive;
  private final Consumer<String> news;
  private final Instant started = Instant.now();

  // Copies, so that the lag can be read while the archive's disk hangs.
  private volatile @Nullable Moment latest;
  private volatile long addedNanos = System.nanoTime();
  private volatile long bytes;
  private volatile Budget budget;

  private @Nullable String trouble = "";
  private boolean hasWarned;

  FollowerReport(Subcommand command, ArchiveWriter archive, Consumer<String> news) {
    this.command = command;
    this.archive = archive;
    this.news = news;
    this.latest = archive.latest().orElse(null);
    this.bytes = archive.bytes();
    this.budget = archive.budget();
  }

  @Override
  public void added(Moment moment) {
    latest = moment;
    addedNanos = System.nanoTime();
    bytes = archive.bytes();
    budget = archive.budget();
    if (trouble != null) {
      trouble = null;
      news.accept(
          "Following heap %016x. %s is up to date as of %s."
              .formatted(moment.heap(), archive.path(), moment.time()));
    }
    if (budget.isTight() && !hasWarned) {
      remark("Warning: the heap takes over a third of --max-size. Near a half, this will stop.");
    }
    hasWarned = budget.isTight();
  }

  @Override
  public void interrupted(String why) {
    if (!why.equals(trouble)) {
      remark(why);
    }
    trouble = why;
  }

  @Override
  public void remark(String line) {
    command.remark(Instant.now().truncatedTo(ChronoUnit.MILLIS) + " " + line);
  }

  void printEachSecond(Timer timer) {
    TimerTask print =
        new TimerTask() {
          @Override
          public void run() {
            command.printJson(line());
          }
        };
    timer.schedule(print, 0, 1000);
  }

  private Line line() {
    Moment moment = latest;
    Duration byDates = Duration.between(moment == null ? started : moment.begun(), Instant.now());
    // If the calendar has gone back, the lag is unknown, and must not look small.
    long lagMillis =
        Math.max(byDates.abs().toMillis(), (System.nanoTime() - addedNanos) / 1_000_000);
    String time = moment == null ? null : moment.time().toString();
    return new Line(time, lagMillis / 1e3, bytes, budget.limitBytes());
  }

  FollowerVitals vitals() {
    Line line = line();
    return new FollowerVitals(
        line.time() != null, line.lagSeconds(), line.bytes(), line.maxBytes());
  }
}
