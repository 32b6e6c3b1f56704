package check;

import static check.Kit.await;
import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import io.oneheap.HeapException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Future;

/** The program that {@code run} starts. */
public class Board {
  static final int SALES = 30;

  int count;

  synchronized int add() {
    return ++count;
  }

  /** One call, which reads this board and then another. */
  int countOf(Board other) {
    return 0 * count + other.count;
  }

  static void kill(String signal, String pid) throws Exception {
    new ProcessBuilder("bash", "-c", "kill -" + signal + " " + pid).start().waitFor();
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          if (args[0].equals("read")) {
            read(args[1], args[2]);
          } else {
            write(args[1], args[2], Long.parseLong(args[3]));
          }
        });
  }

  static void write(String name, String server, long lingerMillis) throws Exception {
    Board far = root(name, Board::new);
    ProcessHandle process = ProcessHandle.of(Long.parseLong(server)).orElseThrow();
    while (far.add() < SALES) {}
    Thread.sleep(lingerMillis);
    process.destroyForcibly();
  }

  static void read(String run, String server) throws Exception {
    Map<String, Board> boards = new TreeMap<>();
    for (int i = 0; i < 10; i++) {
      boards.put(run + i, root(run + i, Board::new));
    }
    Map<String, Future<?>> probes = new TreeMap<>();
    kill("STOP", server); // Only the boards of the healthy stripe can be saved meanwhile.
    boards.forEach((name, board) -> probes.put(name, start(board::add)));
    Thread.sleep(1500);
    String nearName = null, farName = null;
    for (String name : probes.keySet()) {
      if (probes.get(name).isDone()) {
        nearName = name;
      } else {
        farName = name;
      }
    }
    kill("CONT", server);
    for (Future<?> probe : probes.values()) {
      probe.get();
    }
    Board near = boards.get(nearName), far = boards.get(farName);
    say("far " + farName);

    await(run);
    Future<?> call = start(() -> near.countOf(far));
    Thread.sleep(500);
    near.add();
    say("changed");
    Object got = outcome(35, call);
    say("the call gave " + got + ", and a locked read " + (far.add() - 1));
    expect(
        "a call that began 6 s after the last of " + SALES + " saves shows them all, or throws",
        got.equals(SALES) || got instanceof HeapException);
  }
}
