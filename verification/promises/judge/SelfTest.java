package promises.judge;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Doctors one line of a real record for each check, and expects that check to find one more
 * violation.
 */
public final class SelfTest {
  /**
   * In the files whose names begin so, the middle line that begins with the pattern is rewritten.
   */
  private record Lie(String check, String file, String pattern, String replacement) {}

  private static final String WRITE =
      "done (\\d+) ok (\\d+) (own\\d:\\d\\d+):([1-9]\\d*):(\\d+):([1-9]\\d*)$";
  private static final String UNSAVED =
      "unwound (LeaseExpiredException|HeapUnavailableException) \\w+ (\\d+ (?!wait|parent)\\S+ \\d+)$";
  private static final String LAST = "ended write0 true";
  private static final String CLAIM =
      "unwound PartlySavedException LeaseExpiredException 99999999999999 ";
  private static final String RESULT = "awaited (\\d+) \\d+ (\\d+) \\d+$";
  private static final String CLEAR = "call 7 clear 1 cleared0 0\n";
  private static final String PUT = "call 7 put 1 brief0 0\nlife 7 1000000\ndone 7 ok 2 0\n";

  /** One batch on the cells a, b and c, from time 10 to 20. */
  private static final String BATCH = write(7, 10, 20, "a,b,c") + ledgers("a 7", "b 7", "c 7");

  /** A write to b that returns before one to a begins. */
  private static final String B_THEN_A =
      write(7, 10, 20, "b") + write(8, 21, 25, "a") + ledgers("a 8", "b 7");

  /** Two writes that overlap in time. Only the cell c shows that b's came before a's. */
  private static final String ORDERED_BY_C =
      write(7, 10, 20, "b,c") + write(8, 10, 20, "a,c") + ledgers("a 8", "b 7", "c 7 8");

  /** The cell c shows that a's write came after one which began at time 40. */
  private static final String AFTER_A_LATE_ONE =
      write(7, 40, 50, "c") + write(8, 10, 60, "a,c") + ledgers("a 8", "c 7 8");

  /** One JVM can print these, so each must pass, and be counted. */
  private static final List<Lie> SPLITS =
      List.of(
          cut("moment", BATCH, "rendering 5 30 a:0:true,b:1:true,c:1:true"),
          cut("moment-existed", B_THEN_A, "rendering 5 30 b:0:true,a:1:true"));

  private static final List<Lie> LIES =
      List.of(
          new Lie("saved", "final", "(ledger own0 .*)( \\d+){3}$", "$1"),
          new Lie("once", "final", "(ledger own0 .*) \\d+ (\\d+)$", "$1 $2 $2"),
          new Lie("whole", "node", "(call \\d+ bystander \\d+ solo0.4) ", "$1,own0 "),
          new Lie("truthful", "node", WRITE, "done $1 failed $2 LeaseExpiredException"),
          new Lie(
              "truthful",
              "node",
              WRITE,
              "unwound LeaseExpiredException LeaseExpiredException $2 write0 $1"),
          new Lie("truthful", "node", UNSAVED, "unwound PartlySavedException $1 $2"),
          new Lie(
              "truthful",
              "node",
              UNSAVED,
              "unwound LaterBatchRefusedException BatchRefusedException $2"),
          new Lie(
              "truthful",
              "node",
              WRITE,
              "unwound PartlySavedException BatchRefusedException $2 write0 $1"),
          // A claim of a save beside a task that had ended, in a snapshot, and by a bell's last
          // wait.
          new Lie(
              "truthful",
              "node",
              LAST,
              "call 7 write 1 own0 0\ntask-begun 7\ntask-ended 7 99999998999999\n"
                  + CLAIM
                  + "parent 7"),
          new Lie("truthful", "node", LAST, CLAIM + "snapshot"),
          new Lie(
              "truthful",
              "node",
              LAST,
              "unwound LeaseExpiredException LeaseExpiredException 2 set-off+set-off+signal"),
          new Lie(
              "truthful",
              "node",
              LAST,
              "call 7 wait 99999999999998 bell0 0\nasked 7 0\n" + CLAIM + "wait0 7"),
          new Lie("additions", "node", "(bank \\w+ \\d+ \\d+) (\\d+)", "$1 1$2"),
          new Lie("additions", "restored", "(bank \\w+ \\d+ \\d+) \\d+", "$1 0"),
          new Lie(
              "additions",
              "node",
              LAST,
              "call 7 addition 1 banked0 0\ndone 7 failed 2 PartlySavedException"),
          new Lie("drafts", "node", "(mark \\w+) 0", "$1 7"),
          new Lie("drafts", "node", "(mark \\w+ 0 \\d+ \\d+ [1-9]\\d*) \\d+", "$1 0"),
          new Lie("fair", "run", "stopped", overtakenWaiter() + "stopped"),
          new Lie(
              "fair",
              "run",
              "stopped (\\d+)",
              "stopped 99999999999999\ncall 7 subtract $1 fair-permits 0\ndone 7 failed 99999999999999 none"),
          new Lie("polled", "node", LAST, "call 7 draw 1 stocked0 0\ndone 7 failed 2 empty"),
          new Lie("cleared", "node", "cached \\d+", "cached 0"),
          new Lie("hashes", "node", "(hash cold0) \\d+", "$1 7"),
          new Lie("hashes", "restored", "(hash own0/ring) \\d+", "$1 7"),
          new Lie("final-fields", "node", "(final solo\\S+) true", "$1 false"),
          new Lie(
              "final-fields", "node", LAST, "final solo0.9 true 1 4000000\nrefuse -1 0 1 4000000"),
          new Lie("exclusive", "node", WRITE, "done $1 ok $2 $3:1:$5:$6"),
          new Lie("fenced", "node", WRITE, "done $1 ok $2 $3:$4:$5:1"),
          new Lie("fresh", "node", "(read fresh volatile0) \\d\\d+", "$1 1"),
          new Lie("fresh-in-rendering", "node", "(cut rendering .*own6):\\d+", "$1:0"),
          new Lie("clean", "node", "(read unlocked own0 -1) \\d+", "$1 7"),
          new Lie("recent", "node", "(read unlocked own0 -1) \\d+", "$1 0"),
          new Lie("moment", "node", "(cut call .*hot0):\\d+", "$1:1"),
          // A rendering must not go back, even after its node's last answer.
          new Lie(
              "moment",
              "node",
              "cut rendering \\d+ \\d+ (.*group1):\\d+",
              "cut rendering 99999999999999 99999999999999 $1:0"),
          new Lie("moment-existed", "node", "(cut call .*solo0.9):\\d+", "$1:1"),
          new Lie("snapshot", "node", "(cut snapshot .*hot0):\\d+", "$1:1"),
          new Lie("ordered", "node", "(gate gate0 false \\w+) \\d+", "$1 0"),
          new Lie("handoff-by-wait", "node", "(saw handoff-by-wait hot0 \\d+) \\d+", "$1 0"),
          new Lie("handoff-by-lock", "node", "(saw handoff-by-lock hot0 \\d+) \\d+", "$1 0"),
          new Lie("tasks", "node", "(call \\d+ task \\d+ own\\d) ", "$1,hot0 "),
          new Lie("shipped", "node", "(call \\d+ shipped \\d+ own\\d,hot0) ", "$1,hot1 "),
          new Lie("delegated", "node", "(call \\d+ delegated \\d+ hot0) ", "$1,hot1 "),
          new Lie("sound", "node", "(call \\d+ overflow \\d+ deep0) ", "$1,hot1 "),
          new Lie("new-objects", "node", "(done \\d+ ok \\d+) 2 (\\d+ \\d+ \\d+)$", "$1 1 $2"),
          new Lie("counted", "final", "total tally \\d+", "total tally 1"),
          new Lie("counters", "node", "count adder \\d+", "count adder 1"),
          new Lie("entries", "node", "(got entry0) \\d+", "$1 7"),
          new Lie("scans", "node", "(scan \\d+ \\d+) .*", "$1"),
          new Lie("queued", "final", "total atomic .*", "left queue0 7"),
          new Lie("woken", "node", "rang (\\d+) \\d+", "rang $1 1"),
          new Lie(
              "trylock", "node", "tried (tried\\d) true \\d+ \\d+ try", "tried $1 false 1 2 try"),
          denial("downgrade", "node"),
          denial("unlocks", "node"),
          new Lie("intact", "node", "threw LeaseExpiredException", "threw CollectedException"),
          new Lie("quiet", "node", "(threw LeaseExpiredException) \\d+ \\d+", "$1 1 1"),
          new Lie("timeout", "node", "(threw HeapUnavailableException) \\d+ \\d+", "$1 1 1"),
          new Lie("refusing", "run", "(refuse .*)$", "$10"),
          new Lie(
              "never-stale-in-outage",
              "run",
              "refuse -1 (\\d) .*",
              "refuse -1 $1 1 99999999999999"),
          new Lie("expires", "run", "silent \\d+ .*", "silent 99 1 99999999999999"),
          new Lie(
              "failover",
              "node",
              LAST,
              "call 7 bystander 1 solo0.4 0\ndone 7 failed 2 why\nfault made-up 1 2 0"),
          unspared("spared", "bystander", "solo0.4"),
          unspared("spared-beside-writers", "bystander", "solo0.0"),
          unspared("spared-while-waiting", "slow", "solo0.8"),
          new Lie("recovering", "node", "ended write0 true", "ended write0 false"),
          new Lie("switchover", "run", "gentle .*", "gentle 1 99999999999999"),
          new Lie("evict", "run", "evicted \\d+", "evicted 99"),
          denial("stops", "run"),
          denial("held", "run"),
          denial("freed", "run"),
          new Lie("freed", "run", "store 0 .*", "store 0 200000000 1"),
          new Lie("backup", "restored", "(ledger own0 true \\d+ \\d+) .*", "$1"),
          new Lie("restored-tokens", "restored", "(ledger own0 true) \\d+", "$1 1"),
          denial("deltas", "free"),
          denial("greedy", "free"),
          // A fault beside a rendering excuses nothing.
          new Lie(
              "moment",
              "node",
              "(cut rendering (\\d+) (\\d+) shown0):\\d+(.*)",
              "$1:0$4\naway -1 -1 $2 $3 down"),
          // Nor does a block that begins after it, or an exposed one for going back.
          new Lie(
              "moment",
              "node",
              "(cut rendering (\\d+) (\\d+) shown0):\\d+(.*)",
              "$1:0$4\ninside shown1 $39\noutside shown1 $39 $39"),
          new Lie(
              "moment",
              "node",
              "(cut rendering (\\d+) (\\d+) .*shown3):\\d+(.*)",
              "$1:0$4\ninside shown3 $2\noutside shown3 $2 $3"),
          // Nor does one exposed block.
          new Lie(
              "moment",
              "node",
              "(cut rendering (\\d+) (\\d+) shown0):(\\d+)(.*)",
              "$1:0$5\ninside shown1 $2\noutside shown1 $2 $3"),
          // Tears that no JVM prints under those locks: new and then old, in three ways.
          cut("moment", BATCH, "rendering 5 30 a:1:true,b:0:true"),
          cut("moment", BATCH, "rendering 5 30 a:0:true,b:1:true,c:0:true"),
          cut("moment-existed", B_THEN_A, "rendering 5 30 a:1:true,b:0:true"),
          cut("moment", ORDERED_BY_C, "rendering 5 30 a:1:true,b:0:true"),
          // A batch from before the rendering or after it, and a tear under one lock.
          cut("moment", BATCH, "rendering 21 30 a:0:true,b:1:true"),
          cut("moment", BATCH, "rendering 5 9 a:0:true,b:1:true"),
          cut("moment", BATCH, "rendering 5 30 a:0:true,b:1:false"),
          cut("moment", AFTER_A_LATE_ONE, "rendering 5 30 a:1:true"),
          // What a rendering may print, a read without those locks may not.
          cut("moment", BATCH, "call 5 30 a:0:true,b:1:true"),
          cut("moment", BATCH, "call-locked 5 30 a:0:true,b:1:true"),
          cut("moment-existed", B_THEN_A, "call 5 30 b:0:true,a:1:true"),
          cut("snapshot", BATCH, "snapshot 5 30 a:0:true,b:1:true"),
          // Bookings and purses.
          new Lie("saved", "final", "ledger booking\\d+ true 0 \\d.*", "lost"),
          new Lie("saved", "final", "(ledger stamp\\d+ true 0 \\d.*) \\d+$", "$1"),
          new Lie("whole", "node", "(read lock booking.*) true", "$1 false"),
          new Lie("moment", "node", "(cut call-locked .*stamp\\d+):[1-9]\\d*", "$1:0"),
          new Lie("snapshot", "node", "(cut snapshot.*booking\\d+):\\d\\d+", "$1:0"),
          new Lie("ordered", "node", "(gate of-booking\\d+ false stamps) \\d\\d+", "$1 0"),
          new Lie("counted", "final", "total tally\\d+ [1-9].*", "lost"),
          new Lie("backup", "restored", "ledger booking\\d+ true 0 \\d.*", "lost"),
          // Seats: a lost sale, a doubled one, a wrong counter, and a sale beside a holder.
          new Lie("saved", "final", "(ledger seat\\d+ true 0)( \\d+){2,}$", "$1"),
          new Lie("once", "final", "(ledger seat\\d+ true 0.*) (\\d+)$", "$1 $2 $2"),
          new Lie("whole", "final", "(ledger seat\\d+) true", "$1 false"),
          new Lie("fresh", "node", "(read held \\w+) [1-9]\\d* \\d+ \\d+", "$1 0 0 99999999999999"),
          // Moves, a watch with no calls, calls that overlap, and permits held twice or lost.
          denial("moved", "run"),
          new Lie("watched", "node", "watching hot1", "watching hot0"),
          new Lie("watched", "node", "(told hot1 \\d+) \\d+", "$1 1"),
          new Lie("watched", "run", "stopped", lateCall() + "stopped"),
          new Lie("permits", "node", LAST, "permit 1 1 3 4\npermit 1 2 3 4"),
          new Lie(
              "truthful",
              "node",
              LAST,
              "lost-permit LeaseExpiredException LeaseExpiredException 4"),
          // Runs that are lost, saved though they threw or were dropped, early or cancelled.
          new Lie("scheduled", "node", WRITE, "$0\ncall 7 run $2 roam0 $1\ndue 7 $2 false $1"),
          new Lie("scheduled", "node", WRITE, "$0\ndue $1 $2 true $1"),
          new Lie(
              "scheduled",
              "node",
              WRITE,
              "$0\ncall 7 schedule 1 chores 0\ndone 7 failed 2 why\ndue $1 $2 false 7"),
          new Lie("not-early", "node", "(ran \\d+) \\d+", "$1 1"),
          new Lie("cancelled", "node", RESULT, "$0\ncall 7 cancel 1 run$1 0\ndone 7 ok 2 0"),
          new Lie(
              "cancelled", "node", RESULT, "$0\ncall 7 cancel 1 run$1 0\ndone 7 failed 2 ended"),
          new Lie("futures", "node", RESULT, "awaited $1 0 $2"),
          new Lie("futures", "node", RESULT, "awaited $1 cancelled $2"),
          // A future is unfinished after its result, after its write was seen, or at the end.
          new Lie("futures", "node", RESULT, "$0\nawaited $1 unfinished $29 $29"),
          new Lie(
              "futures",
              "node",
              LAST,
              "call 7 run 1 a 0\n"
                  + ledgers("a 7")
                  + "read fresh a 1 7 2 3 0 0 true\nawaited 7 unfinished 5 4"),
          new Lie("futures", "final", "awaited (\\d+) .*", "awaited $1 unfinished 2 1"),
          // A task that is to throw never runs.
          new Lie("scheduled", "node", WRITE, "$0\ncall 7 run $2 roam0 $1\ndue 7 $2 true $1"),
          // A clear leaves entries, claims a save that it did not make, or hides one.
          new Lie("cleared", "node", LAST, CLEAR + "done 7 ok 2 0\nremaining 7 1 24"),
          new Lie("truthful", "node", LAST, CLEAR + "remaining 7 24 24\n" + CLAIM + "own-clear 7"),
          new Lie(
              "truthful",
              "node",
              LAST,
              CLEAR
                  + "remaining 7 23 24\n"
                  + "unwound LeaseExpiredException LeaseExpiredException 2 own-clear 7"),
          // A cache loses an entry or a count, or gives what was removed or has expired.
          new Lie("cached", "node", LAST, PUT + "found brief0 0 3 4"),
          new Lie("cached", "final", "total cached \\d+", "total cached 1"),
          new Lie(
              "cached",
              "node",
              LAST,
              PUT + "call 8 remove 3 brief0 0\ndone 8 ok 4 7\nfound brief0 7 5 6"),
          new Lie("expired", "node", LAST, PUT + "found brief0 7 1010000 1010001"),
          // A resize fails. An archive lags more than it says, or has writes from after its date.
          denial("resized", "run"),
          denial("followed", "run"),
          new Lie("followed", "run", "(followed \\S+) .*", "$1 99999999999998 99999999999999"),
          new Lie("followed", "run", "(followed \\S+) .*", "$1 1 2"),
          // Web sessions, TLS and disks.
          new Lie("web-saved", "carts", "(ledger cart.*)( \\d+){3}$", "$1"),
          new Lie("web-saved", "carts", "ledger cart.*", "lost"),
          new Lie("backup", "restored", "ledger cart1 .*", "lost"),
          new Lie("fresh", "node", "(read fresh cart\\d+) \\d\\d+ \\d+", "$1 0 0"),
          new Lie("exclusive", "node", "(done \\d+ ok \\d+ cart\\d+:\\d\\d+):\\d+", "$1:1"),
          new Lie("web-served", "node", "(http /look) 200 .*", "$1 failed 1 2"),
          denial("bodies", "node"),
          new Lie("busy", "node", WRITE, "done $1 failed $2 busy 0"),
          new Lie("busy", "node", "(done \\d+ failed \\d+ busy) \\d+", "$1 -1"),
          new Lie("printed", "node", "printed \\d+ \\w+", "$0\n$0"),
          denial("web-kept", "node"),
          denial("web-ended", "run"),
          denial("tls-only", "run"),
          denial("rotated", "run"),
          denial("keys-private", "run"),
          new Lie("revoked", "run", "(revoked \\d+ -1) \\d+", "$1 1"),
          denial("damaged-disks", "run"),
          new Lie(
              "damaged-disks",
              "run",
              "two-copies -1 (\\d) (\\d+) (\\d+)",
              "two-copies -1 $1 1 $3\ncall 7 bystander $2 solo$1.0 0\ndone 7 ok $2 solo$1.0:1:0:0:0"));

  /** Adds these writes, and a cut of them: HOW START END CELLS. */
  private static Lie cut(String check, String writes, String cut) {
    return new Lie(check, "node", LAST, writes + "cut " + cut + " " + cut.split(" ")[1]);
  }

  private static String write(int id, int start, int end, String keys) {
    return "call %d write %d %s 0\ndone %1$d ok %d\n".formatted(id, start, keys, end);
  }

  /** Each is a key and its writes. */
  private static String ledgers(String... ledgers) {
    return Stream.of(ledgers)
        .map(ledger -> "ledger " + ledger.replaceFirst(" ", " true 0 ") + "\n")
        .collect(Collectors.joining());
  }

  /** A call fails while only the stripes are cut from one another. */
  private static Lie unspared(String check, String kind, String key) {
    return new Lie(
        check, "node", LAST, "call 7 " + kind + " 1 " + key + " 0\ndone 7 failed 2 why\napart 1 2");
  }

  /** What one thread, or the run, judged by itself turns out false. */
  private static Lie denial(String check, String file) {
    return new Lie(check, file, "holds " + check + " true", "holds " + check + " false");
  }

  /** A waiter whose node has saved five times since is overtaken, while another node is away. */
  private static String overtakenWaiter() {
    return bystanderSaves(0)
        + "call 7 turn 1 fair-lock 0\ndone 7 ok 5000000 4000000 4000001\n"
        + "call 8 turn 600000 fair-lock 0\ndone 8 ok 3000002 3000000 3000001\n"
        + "away 99 -1 1 5000000 cut\n";
  }

  /** A watch's call comes 5 s after the change, though every stripe served its node. */
  private static String lateCall() {
    return bystanderSaves(Record.SECOND)
        + "watching late 0\ncall 7 write 1 late 0\ndone 7 ok 2 late:1:0:0:0\n"
        + "ledger late true 0 7\ntold late 1 5000000 5000001\n";
  }

  /** Five saves on every stripe that there can be, this far apart. */
  private static String bystanderSaves(long gap) {
    StringBuilder lines = new StringBuilder();
    for (int i = 0; i < 5 * 64; i++) {
      lines.append(
          "call %d bystander %d solo%d.0 0\ndone %1$d ok %2$d solo%3$d.0:1:3:3:0\n"
              .formatted(1000 + i, 2 + i / 64 * gap, i % 64));
    }
    return lines.toString();
  }

  public static void main(String[] args) throws IOException {
    System.exit(test(Path.of(args[0])));
  }

  /** Returns 0 only if every check has caught its lie. */
  public static int test(Path dir) throws IOException {
    Map<String, List<String[]>> files = Record.read(dir);
    Verdicts honest = Judge.check(new Record(files));
    Set<String> missed = new TreeSet<>(Verdicts.CHECKS);
    LIES.forEach(lie -> missed.remove(lie.check));
    String only = System.getenv().getOrDefault("ONLY", ".*");
    for (Lie lie : LIES.stream().filter(each -> each.check.matches(only)).toList()) {
      Map<String, List<String[]>> doctored = doctor(files, lie);
      boolean caught =
          doctored != null
              && Judge.check(new Record(doctored)).scores.get(lie.check).broken
                  > honest.scores.get(lie.check).broken;
      System.out.printf(
          "%-8s %s%n", caught ? "caught" : doctored == null ? "NO LINE" : "MISSED", lie.check);
      if (!caught) {
        missed.add(lie.check);
      }
    }
    for (Lie split : SPLITS) {
      Verdicts verdicts = Judge.check(new Record(doctor(files, split)));
      boolean counted =
          verdicts.scores.get(split.check).broken == honest.scores.get(split.check).broken
              && splits(verdicts) == splits(honest) + 1;
      System.out.printf("%-8s a split that one JVM prints%n", counted ? "counted" : "MISSED");
      if (!counted) {
        missed.add(split.check);
      }
    }
    System.out.println(
        missed.isEmpty() ? "Every check caught its lie." : "NOT SHOWN: " + missed + "; see " + dir);
    return missed.isEmpty() ? 0 : 2;
  }

  private static long splits(Verdicts verdicts) {
    return verdicts.reached.entrySet().stream()
        .filter(situation -> situation.getKey().contains("several moments"))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  private static Map<String, List<String[]>> doctor(Map<String, List<String[]>> files, Lie lie) {
    Pattern pattern = Pattern.compile(lie.pattern);
    for (String name : files.keySet()) {
      if (!name.startsWith(lie.file)) {
        continue;
      }
      List<String[]> rows = new ArrayList<>(files.get(name));
      List<Integer> matches = new ArrayList<>();
      for (int i = 0; i < rows.size(); i++) {
        if (pattern.matcher(String.join(" ", rows.get(i))).lookingAt()) {
          matches.add(i);
        }
      }
      if (matches.isEmpty()) {
        continue;
      }
      int row = matches.get(matches.size() / 2);
      String lines =
          pattern.matcher(String.join(" ", rows.remove(row))).replaceFirst(lie.replacement);
      rows.addAll(row, lines.lines().map(line -> line.split(" ")).toList());
      Map<String, List<String[]>> copy = new TreeMap<>(files);
      copy.put(name, rows);
      return copy;
    }
    return null;
  }
}
