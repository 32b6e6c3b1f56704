package promises.run;

import static promises.run.Deck.add;
import static promises.run.Shell.dir;
import static promises.run.Shell.holds;
import static promises.run.Shell.now;
import static promises.run.Shell.run;
import static promises.run.Shell.within;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** A backup that follows the heap through one fault, into an archive of its own. */
final class Follower {
  interface Harm {
    void play(Follower follower) throws Exception;
  }

  /** A moment's date. By the reported lag, it has all that was saved before {@code complete}. */
  private record Moment(String date, long complete) {}

  private static final Pattern REPORT =
      Pattern.compile("\"time\": ?\"([^\"]+)\",\\s*\"lagSeconds\": ?([\\d.]+),");

  private final String archive;
  private final Path log;
  private Process process;

  private Follower(String archive) {
    this.archive = archive;
    log = dir.resolve(archive + ".log");
  }

  static void addAll() {
    add("follow-failover", s -> through(s, follower -> Scene.kill(s.active)));
    add("kill-follower", s -> through(s, follower -> follower.restart(s)));
  }

  /** Two moments are to be restored: one from soon after the harm, by its date, and the last. */
  static void through(Scene s, Harm harm) throws Exception {
    Follower follower = new Follower("archive" + s.start);
    follower.start();
    if (follower.catchUp() != null) {
      harm.play(follower);
    }
    Moment named = follower.catchUp(), last = follower.catchUp();
    follower.kill();
    if (named == null || last == null) {
      return;
    }
    Shell.Result verified = run("./oneheap", "verify", follower.archive);
    holds("followed", verified.ok(), s.start, "verify failed: " + verified.lastLine());
    Backups.addMoment(
        follower.archive, named.complete, timeOf(named.date), List.of("--at", named.date));
    Backups.addMoment(follower.archive, last.complete, now(), List.of());
  }

  /** A date on the record's clock, rounded up. */
  private static long timeOf(String date) {
    long age = Duration.between(Instant.parse(date), Instant.now()).toMillis();
    return now() - (age - 1) * 1000;
  }

  private void start() throws IOException {
    process =
        Shell.start(
            log, Shell.COMMAND_JVM, Cluster.commandLine("backup", archive, "--follow", "--json"));
  }

  private void kill() throws InterruptedException {
    holds("followed", process.isAlive(), now(), "the follower of " + archive + " ended by itself");
    process.destroyForcibly().waitFor();
  }

  private void restart(Scene s) throws Exception {
    s.pause(0, 1000);
    kill();
    s.pause(0, 4000);
    start();
  }

  /** Waits for a moment that has all that is saved by now. Returns null if none comes. */
  private Moment catchUp() throws Exception {
    long start = now();
    Moment[] moment = {null};
    boolean came = within(60, () -> (moment[0] = next()) != null && moment[0].complete > start);
    holds("followed", came, start, archive + " did not catch up in a minute");
    return came ? moment[0] : null;
  }

  /** Skips one report, which may have been worked out already. */
  private Moment next() throws Exception {
    long start = now();
    int index = reports().size() + 1;
    if (!within(10, () -> reports().size() > index)) {
      return null;
    }
    MatchResult report = reports().get(index);
    long lag = (long) (Double.parseDouble(report.group(2)) * 1e6);
    return new Moment(report.group(1), start - lag);
  }

  private List<MatchResult> reports() throws IOException {
    return REPORT.matcher(Files.readString(log)).results().toList();
  }
}
