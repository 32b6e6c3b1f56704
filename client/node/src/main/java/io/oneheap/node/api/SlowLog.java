package io.oneheap.node.api;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import io.oneheap.HeapException;
import io.oneheap.node.engine.core.NodeCore;
import io.oneheap.node.engine.locks.Occupants.Sighting;
import io.oneheap.node.engine.locks.SlowWaits;
import io.oneheap.node.engine.locks.SlowWaits.Wait;
import io.oneheap.node.host.CoreRunner;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The thread that logs long waits while they last, so that the stacks show why. */
final class SlowLog {
  private static final System.Logger LOG = System.getLogger("io.oneheap.slow");

  /** Each round pauses at least once, which bounds the log's rate. */
  private static final long PAUSE_NANOS = 250_000_000;

  /** It pauses again while another node's answer is due. */
  private static final int MAX_PAUSES = 8;

  private static final int ENTRIES_IN_A_ROUND = 4;

  /** All that this node knows of the waits for one thing. */
  private record Entry(String text, int threads, @Nullable Handle lock, String localHolder) {}

  private final CoreRunner runner;
  private final NodeCore core;
  private final SlowWaits waits;

  private SlowLog(CoreRunner runner) {
    this.runner = runner;
    this.core = runner.core();
    this.waits = core.slowWaits();
  }

  static void start(CoreRunner runner, Duration limit) {
    SlowLog log = new SlowLog(runner);
    runner.startThread("oneheap-slow-log", () -> log.work(limit));
  }

  /** A description only reads, so its failure, or the program's logger's, harms nothing else. */
  static void describing(Runnable work) {
    try {
      work.run();
    } catch (HeapException brokenDown) {
      throw brokenDown;
    } catch (RuntimeException e) {
      Thread self = Thread.currentThread();
      self.getUncaughtExceptionHandler().uncaughtException(self, e);
    }
  }

  @SuppressWarnings("EmptyCatch")
  private void work(Duration limit) {
    Strand own = runner.newStrand();
    try {
      runner.run(() -> waits.reportTo(own, limit.toNanos()));
      while (true) {
        List<Wait> slow = runner.block(waits::take);
        describing(() -> report(slow));
      }
    } catch (HeapException brokenDown) {
      // The node has said why, and nothing waits any more.
    }
  }

  private void report(List<Wait> slow) {
    slow.sort(Comparator.comparingLong(Wait::nanos).reversed());
    List<Entry> entries =
        slow.stream().collect(groupingBy(SlowLog::subject)).values().stream()
            .sorted(Comparator.comparingInt(alike -> -alike.size()))
            .limit(ENTRIES_IN_A_ROUND)
            .map(this::begin)
            .toList();
    int pauses = 0;
    do {
      Thread.interrupted();
      LockSupport.parkNanos(PAUSE_NANOS);
    } while (++pauses < MAX_PAUSES && !runner.call(waits::hasAllAnswers));
    var answers = runner.call(waits::takeAnswers);
    entries.forEach(entry -> LOG.log(Level.WARNING, entry.text() + holders(entry, answers)));
    int others = slow.size() - entries.stream().mapToInt(Entry::threads).sum();
    if (others > 0) {
      LOG.log(Level.WARNING, "Further threads that have waited as long: " + others);
    }
  }

  private static Object subject(Wait wait) {
    return wait.lock() == null ? wait.cause() : Long.valueOf(wait.lock().id());
  }

  private Entry begin(List<Wait> alike) {
    Wait longest = alike.get(0);
    Handle lock = longest.lock();
    String text =
        "%s has waited %s for %s%s%s"
            .formatted(
                name(longest.thread()),
                seconds(longest.nanos()),
                awaited(longest),
                alike.size() == 1 ? "" : ", as one of " + alike.size() + " threads",
                stack(longest.thread()));
    if (lock == null) {
      return new Entry(text, alike.size(), null, "");
    }
    runner.run(() -> waits.askWhoHolds(lock));
    return new Entry(text, alike.size(), lock, describeHold(runner, lock.id()));
  }

  private String awaited(Wait wait) {
    Handle lock = wait.lock();
    return switch (wait.cause()) {
      case LOCK -> lock == null ? "a lock" : name(lock);
      case FETCH -> "a fetch";
      case SAVE -> "a save";
      case OTHER -> "the heap";
    };
  }

  private static String holders(Entry entry, Map<Long, Map<String, String>> answers) {
    if (entry.lock() == null) {
      return "";
    }
    StringBuilder text = new StringBuilder();
    if (!entry.localHolder().isEmpty()) {
      text.append("\n  This node has the lock").append(entry.localHolder());
    }
    answers
        .getOrDefault(entry.lock().id(), Map.of())
        .forEach(
            (node, hold) ->
                text.append(
                    "\n  The node "
                        + plain(node)
                        + " has the lock"
                        + (hold.isEmpty() ? ", and does not answer" : hold)));
    return text.isEmpty() ? "\n  Its stripe has named no holder, and may be away" : text.toString();
  }

  /** Returns a clause about this node's oldest hold of a lock, or nothing if no thread has one. */
  static String describeHold(CoreRunner runner, long lock) {
    Sighting holder = runner.call(() -> runner.core().occupants().oldestHolderOf(lock));
    if (holder == null || holder.thread() == null) {
      return "";
    }
    return ", where %s has held it for %s%s"
        .formatted(
            name(holder.thread()),
            seconds(holder.uses().get(0).ageNanos()),
            stack(holder.thread()));
  }

  private static String stack(Thread thread) {
    return Inspector.stackOf(thread.getStackTrace()).stream()
        .map(frame -> "\n      at " + frame)
        .collect(joining());
  }

  /** Writes its id as the operator's commands take it. */
  private String name(Handle lock) {
    String name = runner.call(() -> core.names().ofLock(lock));
    return plain(name.replace(" " + lock, "")) + " @" + lock.id();
  }

  private static String name(Thread thread) {
    return '"' + plain(thread.getName()) + '"';
  }

  private static String seconds(long nanos) {
    return String.format(Locale.ROOT, "%.2f s", nanos / 1e9);
  }

  /** Keeps a program's text from filling the log, forging a line or driving a terminal. */
  private static String plain(String text) {
    return text.substring(0, Math.min(text.length(), Inspector.MAX_NAME_CHARS))
        .replaceAll("[\\p{C}\\p{Zl}\\p{Zp}]", "?");
  }
}
