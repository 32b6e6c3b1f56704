package promises.judge;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Judges a record, and reports by check and by the promises of list.md. */
public final class Judge {
  public static void main(String[] args) throws IOException {
    System.exit(judge(Path.of(args[0])));
  }

  static Verdicts check(Record record) {
    Verdicts verdicts = new Verdicts();
    Holds holds = new Holds();
    Ledgers ledgers = new Ledgers(record, verdicts, holds);
    CounterChecks counters = new CounterChecks(record, verdicts, holds);
    new ReadChecks(record, verdicts, ledgers, holds).check();
    new MomentChecks(record, verdicts, ledgers, counters).check();
    new ContainerChecks(record, verdicts).check();
    new ExceptionChecks(record, verdicts).check();
    new SectionChecks(record, verdicts).check();
    new ServiceChecks(record, verdicts).check();
    new BlockChecks(record, verdicts).check();
    new FairnessChecks(record, verdicts).check();
    new ConstantChecks(record, verdicts).check();
    new WebChecks(record, verdicts).check();
    new DiskChecks(record, verdicts).check();
    new WatchChecks(record, verdicts).check();
    new PermitChecks(record, verdicts).check();
    new ExecutorChecks(record, verdicts, ledgers).check();
    new CacheChecks(record, verdicts).check();
    new BodyChecks(record, verdicts).check();
    new Handovers(record, verdicts).count(ledgers.byKey);
    for (Call turn : record.callsOn("fair-lock")) {
      if (turn.ok()) {
        holds.add(turn.key(), turn.answer, turn.result(), turn.answer.number(5), true, 0);
      }
    }
    for (Line pass : record.all("passed")) {
      holds.add(pass.word(1), pass, pass.number(2), pass.number(3), true, pass.number(4));
    }
    holds.check(verdicts);
    for (Line event : record.all("logged")) {
      String text = event.toString().split(" ", 3)[2];
      verdicts.reached.merge("times that an active logged: " + text, event.number(1), Long::sum);
    }
    Verdicts.Score shipped = verdicts.scores.get("shipped");
    if (statistics(record).get("sectionsShipped") == 0 && shipped.broken == 0) {
      shipped.cases = 0;
    }
    return verdicts;
  }

  /** Returns 1 if a promise is broken, and otherwise 0. */
  public static int judge(Path dir) throws IOException {
    Record record = new Record(Record.read(dir));
    Verdicts verdicts = check(record);
    List<String> violations = new ArrayList<>();
    System.out.println("\nBy check:");
    verdicts.scores.forEach(
        (check, score) -> {
          print(check, score.broken, score.cases, "");
          List<String> examples =
              score.examples.stream()
                  .sorted(Comparator.comparingLong(each -> each.time()))
                  .map(each -> "[" + faultAt(record, each.time()) + "] " + each.text())
                  .toList();
          examples.stream().limit(3).forEach(text -> System.out.printf("         %.330s%n", text));
          examples.forEach(text -> violations.add(check + " " + text));
        });
    Files.write(dir.resolve("violations.txt"), violations);
    System.out.println("\nBy promise:");
    List<String> broken = reportPromises(verdicts);
    System.out.println("\nReached:");
    verdicts.reached.forEach(
        (situation, count) -> System.out.printf("%,10d  %s%n", count, situation));
    printFacts(record);
    System.out.println(
        broken.isEmpty()
            ? "KEPT"
            : "BROKEN: " + String.join(" ", broken) + "; see " + dir + "/violations.txt");
    return broken.isEmpty() ? 0 : 1;
  }

  private static void print(String name, long broken, long cases, String more) {
    String verdict = broken > 0 ? "BROKEN" : cases == 0 ? "untried" : "kept";
    System.out.println(
        String.format("%-8s %-22s %,7d of %,10d  %s", verdict, name, broken, cases, more)
            .stripTrailing());
  }

  private static List<String> reportPromises(Verdicts verdicts) throws IOException {
    List<String> broken = new ArrayList<>(), elsewhere = new ArrayList<>();
    Set<String> unlisted = new TreeSet<>(Verdicts.CHECKS);
    for (String row : Files.readAllLines(Path.of(System.getProperty("promises.list")))) {
      Matcher promise = Pattern.compile("\\| ([A-Z]\\d+) \\|.*\\| ([^|]*) \\|").matcher(row);
      if (!promise.matches()) {
        continue;
      }
      List<String> checks =
          Pattern.compile("`([^`]*)`")
              .matcher(promise.group(2))
              .results()
              .map(m -> m.group(1))
              .toList();
      if (!Verdicts.CHECKS.containsAll(checks)) {
        throw new IOException("an unknown check in " + row);
      }
      checks.forEach(unlisted::remove);
      List<String> failing =
          checks.stream().filter(check -> verdicts.scores.get(check).broken > 0).toList();
      if (!failing.isEmpty()) {
        broken.add(promise.group(1));
      }
      if (checks.isEmpty()) {
        elsewhere.add(promise.group(1));
        continue;
      }
      print(
          promise.group(1),
          checks.stream().mapToLong(check -> verdicts.scores.get(check).broken).sum(),
          checks.stream().mapToLong(check -> verdicts.scores.get(check).cases).sum(),
          String.join(" ", failing));
    }
    if (!unlisted.isEmpty()) {
      throw new IOException("no promise in list.md uses " + unlisted);
    }
    System.out.println(
        "untried, since the record cannot show them: " + String.join(" ", elsewhere));
    return broken;
  }

  /** Names the fault under way, and any stall of the machine in the last seconds. */
  private static String faultAt(Record record, long time) {
    String where = "no fault";
    for (Line fault : record.all("fault")) {
      if (time < fault.number(2)) {
        break;
      }
      where =
          (time > fault.number(3) ? "after " : "")
              + fault.word(1)
              + " +"
              + (time - fault.number(2)) / 1000
              + " ms";
    }
    boolean stalled =
        record.all("stalled").stream()
            .anyMatch(
                stall ->
                    stall.node() == 0
                        && stall.number(1) < time + Record.TIMEOUT
                        && stall.number(2) > time - Record.TIMEOUT);
    return stalled ? where + ", the machine stalled" : where;
  }

  /** The sums of the nodes' last counts. */
  private static Map<String, Long> statistics(Record record) {
    Map<Long, Line> last = new HashMap<>();
    record.all("statistics").forEach(line -> last.put(line.node(), line));
    Map<String, Long> sums = new TreeMap<>();
    for (Line line : last.values()) {
      for (int i = 1; i < line.words().length; i += 2) {
        sums.merge(line.word(i), line.number(i + 1), Long::sum);
      }
    }
    return sums;
  }

  private static void printFacts(Record record) {
    long ok = record.calls.values().stream().filter(Call::ok).count();
    long failed = record.calls.values().stream().filter(Call::failed).count();
    long reads =
        Stream.of("read", "saw", "cut", "gate", "count", "got", "scan", "size")
            .mapToLong(type -> record.all(type).size())
            .sum();
    System.out.printf(
        "%n%d stripes, %d faults, %,d calls (%,d failed, %,d unknown), %,d reads%n",
        record.stripes,
        record.all("fault").size(),
        record.calls.size(),
        failed,
        record.calls.size() - ok - failed - record.all("due").size(),
        reads);
    System.out.println("Nodes' statistics: " + statistics(record));
    System.out.printf("%,d parts on the busiest server%n", record.all("parts").get(0).number(1));
    System.out.println(
        "Exceptions: "
            + record.all("threw").stream()
                .collect(
                    Collectors.groupingBy(
                        threw -> threw.word(1), TreeMap::new, Collectors.counting())));
    System.out.println(
        "Exceptions that left a recorded section: "
            + record.all("unwound").stream()
                .collect(
                    Collectors.groupingBy(
                        unwound -> unwound.word(1), TreeMap::new, Collectors.counting())));
    System.out.println(
        "Stalls of the machine or its disk, in ms: "
            + record.all("stalled").stream()
                .filter(stall -> stall.node() == 0)
                .map(stall -> (stall.number(2) - stall.number(1)) / 1000)
                .toList());
  }
}
