package io.oneheap.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** A quick fixed set of seeds, and the tools for a long run. */
class RandomRunTest {
  private static final int SEEDS = 300;

  /** Any change to the cores deals the seeds afresh, so a rare trouble may need more of them. */
  private static final int MOST_SEEDS = 1500;

  private static final List<String> TROUBLES =
      List.of(
          "thread gets BatchRefusedException",
          "thread gets HeapUnavailableException",
          "thread gets LeaseExpiredException",
          "thread gets OutcomeUnknownException",
          "thread reads lock-free",
          "thread could read under a quiet lock",
          "thread scans",
          "lane enters",
          "lane drafts",
          "lane drafts with no version",
          "lane splices",
          "lane reads a draft",
          "lane reads in a run",
          "lane reads unsaved batches",
          "lane encodes",
          "lane leaves",
          "thread saves in place",
          "thread saves in a snapshot",
          "thread leaves a lock unchanged",
          "thread ends a call",
          "pastCopy",
          "thread ends a snapshot",
          "thread loses a snapshot",
          "thread undoes a stretch",
          "thread finds a lock in use",
          "thread gives up on a lock",
          "thread hears of a change",
          "snapshots loaded",
          "grants ahead of the last check-in",
          "fault: node misses a failover",
          "lent",
          "lock passes on early",
          "held",
          "nodes that saw a lost batch",
          "guess",
          "recallIfIdle",
          "patch",
          "subscribe",
          "server condemns",
          "node rejoins within the grace",
          "gardener follows an old reference",
          "gardener reads garbage",
          "gardener stores garbage",
          "racer saves",
          "racer saves under an inner lock",
          "racer saves under an unshared lock",
          "racer's task reads",
          "racer is refused",
          "call is answered",
          "cashier undoes a call",
          "queued",
          "speculation is SAVED",
          "speculation is AGAIN",
          "speculation stops",
          "section is shipped",
          "section is shipped with drafts",
          "section is shipped with objects",
          "shipped section only reads",
          "shipped section takes an inner lock",
          "section takes another lock that is busy or away",
          "section would overwrite a change that its thread never saw",
          "racer's write is shipped",
          "racer's get is shipped",
          "racer's set is shipped",
          "payer gets OutcomeUnknownException",
          "customer reads a result",
          "customer gets OutcomeUnknownException",
          "switchover begins",
          "switchover refused",
          "eviction begins",
          "adding a stripe begins",
          "removing a stripe begins",
          "moving a server begins",
          "prepared",
          "reach",
          "covered",
          "coversReturned",
          "calm",
          "calmEnds",
          "willChange",
          "voted",
          "settled",
          "fault: stripe down",
          "fault: stripes cut apart",
          "fault aimed",
          "fault: all servers lose power",
          "fault: connection stalled",
          "fault: cut both ways",
          "fault: cut one way",
          "fault: disk corrupted",
          "fault: disk emptied",
          "fault: disk full",
          "fault: disk rolled back",
          "fault: disk stuck",
          "fault: failovers back to back",
          "fault: network slow",
          "fault: node dies with the active",
          "fault: node paused",
          "fault: node suspended",
          "fault: reset",
          "fault: server paused",
          "fault: two servers gone");

  @Test
  void everyQuickSeedKeepsThePromisesAndTogetherTheyReachEveryKindOfTrouble() {
    Set<String> exercised = new TreeSet<>();
    for (long seed = 0; seed < (exercised.containsAll(TROUBLES) ? SEEDS : MOST_SEEDS); seed++) {
      try {
        exercised.addAll(RandomRun.run(seed, stripesFor(seed), null).keySet());
      } catch (RuntimeException e) {
        throw new AssertionError(SimulatorMain.explain(seed, stripesFor(seed)), e);
      }
    }
    assertThat(exercised).containsAll(TROUBLES);
  }

  @Test
  void aSeedReplaysExactlyWhateverTheCollectorDoes() {
    for (long seed = 0; seed < 10; seed++) {
      List<String> first = new ArrayList<>();
      List<String> second = new ArrayList<>();
      var counts = RandomRun.run(seed, stripesFor(seed), first::add);
      RandomRun.run(
          seed,
          stripesFor(seed),
          line -> {
            second.add(line);
            if (second.size() % (first.size() / 3) == 0) {
              System.gc();
            }
          });

      assertThat(second).as("seed %d", seed).isEqualTo(first);
      assertThat(RandomRun.run(seed, stripesFor(seed), null))
          .as("seed %d with no trace", seed)
          .isEqualTo(counts);
    }
  }

  @Test
  void theCommandCountsWhatManySeedsDid() {
    assertThat(simulate("--stripes", "1,2", "--from", "5", "--seeds", "4", "--threads", "2"))
        .contains(" 4  seeds", "thread writes", "0 of 4 seeds failed");
  }

  @Test
  void theCommandReplaysOneSeedWithItsTrace() {
    assertThat(simulate("--replay", "5")).contains("thread takes", "Seed 5 kept every promise.");
  }

  /** Every fourth seed has several stripes. */
  private static int stripesFor(long seed) {
    return seed % 4 == 1 ? 2 + (int) (seed % 3) : 1;
  }

  private static String simulate(String... arguments) {
    StringWriter out = new StringWriter();
    CommandLine command = new CommandLine(new SimulatorMain()).setOut(new PrintWriter(out));
    assertThat(command.execute(arguments)).isZero();
    return out.toString();
  }
}
