package io.oneheap.node.api;

import io.oneheap.HeapException;
import io.oneheap.NodeStatistics;
import io.oneheap.node.engine.core.NodeCore;
import io.oneheap.node.engine.locks.HotLocks;
import io.oneheap.node.engine.locks.Occupants.ForHold;
import io.oneheap.node.engine.locks.Occupants.ForReport;
import io.oneheap.node.engine.locks.Occupants.Question;
import io.oneheap.node.engine.locks.Occupants.Sighting;
import io.oneheap.node.host.CoreRunner;
import io.oneheap.node.object.ThreadIds;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.NodeReport;
import io.oneheap.protocol.NodeReport.Advice;
import io.oneheap.protocol.NodeReport.Occupant;
import io.oneheap.protocol.NodeReport.Use;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.message.ToStripe;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The thread that answers operators, and other nodes' slow logs. Taking stacks is slow, so it
 * happens here, outside the mutex, where it cannot delay a lease's renewal.
 */
final class Inspector {
  private static final int MAX_STACKS = 200;
  private static final int MAX_FRAMES = 32;
  static final int MAX_NAME_CHARS = 200;

  /** A link must carry a report well within a lease. */
  private static final int REPORT_BYTES = 1 << 20;

  private static final List<String> OWN_CODE =
      Stream.of("node", "runtime", "agent", "protocol", "transport", "shaded")
          .map(part -> "io.oneheap." + part + ".")
          .toList();

  /** Only holders can be the cause of a wait, so they come first, and then the oldest. */
  private static final Comparator<Sighting> BY_INTEREST =
      Comparator.<Sighting, Boolean>comparing(one -> one.uses().stream().anyMatch(Use::held))
          .thenComparingLong(one -> one.uses().get(0).ageNanos())
          .reversed();

  private final CoreRunner runner;
  private final NodeCore core;

  private Inspector(CoreRunner runner) {
    this.runner = runner;
    this.core = runner.core();
  }

  static void start(CoreRunner runner) {
    runner.startThread("oneheap-inspector", new Inspector(runner)::work);
  }

  @SuppressWarnings("EmptyCatch")
  private void work() {
    Strand own = runner.newStrand();
    try {
      while (true) {
        Question question = runner.block(() -> core.occupants().nextQuestion(own));
        SlowLog.describing(
            () -> {
              Consumer<ToStripe> answer = answer(question);
              runner.run(() -> core.answer(question, answer));
            });
      }
    } catch (HeapException brokenDown) {
      // The node has said why, and no more questions will come.
    }
  }

  private Consumer<ToStripe> answer(Question question) {
    if (question instanceof ForHold asked) {
      String hold = SlowLog.describeHold(runner, asked.lock());
      String description = hold.isEmpty() ? ", but none of its threads is inside" : hold;
      return stripe -> stripe.holdDescribed(asked.lock(), asked.asker(), description);
    }
    ForReport asked = (ForReport) question;
    Input report = report(asked.threads()).toInput();
    return stripe -> stripe.inspected(asked.ticket(), report);
  }

  private NodeReport report(boolean withThreads) {
    List<Sighting> sightings =
        withThreads ? byThread(runner.call(core.occupants()::sightings)) : List.of();
    List<Occupant> threads = new ArrayList<>();
    Output measure = new Output();
    for (Sighting sighting : sightings) {
      if (measure.size() < REPORT_BYTES) {
        boolean withStack = threads.size() < MAX_STACKS && measure.size() < REPORT_BYTES / 2;
        Occupant occupant = describe(sighting, threads.size(), withStack);
        occupant.write(measure);
        threads.add(occupant);
      }
    }
    NodeStatistics now = runner.call(core::statistics);
    return new NodeReport(
        new NodeReport.Counters(
            now.acquisitions(), now.grants(), now.batches(), now.faults(), now.cachedBytes()),
        now.hotLocks().keySet().stream().sorted().map(Inspector::advice).toList(),
        threads,
        sightings.size() - threads.size());
  }

  /** A thread has further strands for work that is apart from its own, such as naming a root. */
  private static List<Sighting> byThread(List<Sighting> strands) {
    Map<Object, Sighting> threads = new LinkedHashMap<>();
    for (Sighting strand : strands) {
      if (strand.thread() != null) {
        threads.merge(
            ThreadIds.of(strand.thread()),
            strand,
            (one, other) ->
                new Sighting(
                    one.thread(),
                    Stream.concat(one.uses().stream(), other.uses().stream()).toList()));
      } else if (strand.uses().stream().anyMatch(Use::held)) {
        // An executor waits only for its callers, and their own nodes report them.
        threads.put(
            new Object(), new Sighting(null, strand.uses().stream().filter(Use::held).toList()));
      }
    }
    return threads.values().stream().sorted(BY_INTEREST).toList();
  }

  private static Occupant describe(Sighting sighting, int place, boolean withStack) {
    Thread thread = sighting.thread();
    if (thread == null) {
      return new Occupant(-1L - place, "delegated calls", "QUEUED", sighting.uses(), List.of());
    }
    String name = thread.getName();
    return new Occupant(
        ThreadIds.of(thread),
        name.substring(0, Math.min(name.length(), MAX_NAME_CHARS)),
        thread.getState().name(),
        sighting.uses(),
        withStack ? stackOf(thread.getStackTrace()) : List.of());
  }

  /** Leaves out how the heap makes a thread wait, so that the stack starts in the program. */
  static List<String> stackOf(StackTraceElement... frames) {
    int first = 0;
    for (int i = 0; i < frames.length && (isOwn(frames[i]) || isJdk(frames[i])); i++) {
      first = isOwn(frames[i]) ? i + 1 : first;
    }
    return Arrays.stream(frames, first == frames.length ? 0 : first, frames.length)
        .limit(MAX_FRAMES)
        .map(StackTraceElement::toString)
        .toList();
  }

  private static boolean isOwn(StackTraceElement frame) {
    return OWN_CODE.stream().anyMatch(frame.getClassName()::startsWith);
  }

  private static boolean isJdk(StackTraceElement frame) {
    return "java.base".equals(frame.getModuleName())
        || "java.instrument".equals(frame.getModuleName());
  }

  private static Advice advice(String hotLock) {
    int at = hotLock.indexOf(HotLocks.AT);
    return new Advice(hotLock.substring(0, at), hotLock.substring(at + HotLocks.AT.length()));
  }
}
