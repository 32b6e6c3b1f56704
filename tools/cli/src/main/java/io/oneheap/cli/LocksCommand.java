package io.oneheap.cli;

import io.oneheap.admin.client.Actives;
import io.oneheap.admin.inspect.Browser;
import io.oneheap.admin.inspect.LockSurvey;
import io.oneheap.admin.inspect.LockSurvey.Lock;
import io.oneheap.admin.inspect.LockSurvey.NodeName;
import io.oneheap.admin.inspect.LockSurvey.State;
import io.oneheap.admin.inspect.LockSurvey.User;
import io.oneheap.admin.inspect.LockSurvey.Wait;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.IExitCodeGenerator;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "locks",
    sortOptions = false,
    description = {
      "Shows who holds and awaits locks, and any deadlock across nodes.",
      "It gives each thread's node, stack and age, oldest first."
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:There is no deadlock.",
      "1:The command failed, or a node did not tell of all its threads in 2 seconds.",
      "2:The command line is wrong.",
      "3:There is a deadlock, on any locks."
    })
final class LocksCommand extends LookCommand implements IExitCodeGenerator {
  private static final int DEADLOCK = 3;
  private static final int THREADS_SHOWN = 10;

  private record Report(
      List<State> locks, int omittedLocks, List<List<Wait>> deadlocks, List<NodeName> unseen) {}

  @Parameters(
      arity = "0..1",
      paramLabel = "OBJECT",
      description = "Shows only this lock: a root's name, or an id such as @536872961.")
  @Nullable String object;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "Shows only the lock that heap.lock(name) gives.")
  @Nullable String name;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "The most locks to show. Default: ${DEFAULT-VALUE}.")
  int limit = 20;

  // Off, since on a healthy heap these locks are always the oldest. Turn it on to see which node
  // ends sessions. See journal/decisions/mending.md.
  @Option(names = "--all", description = "Also shows the locks that OneHeap itself keeps for good.")
  boolean all;

  private boolean deadlocked;

  @Override
  void check() {
    require(object == null || name == null, "Give an object or --name, not both.");
    require(limit >= 0, "--limit must not be negative.");
  }

  private Report read(Actives actives) throws IOException {
    Browser browser = new Browser(actives);
    LockSurvey survey = new LockSurvey(actives, browser, askNodes(actives, true));
    List<Long> ids = choose(browser, survey);
    List<State> locks = new ArrayList<>();
    for (long id : ids.subList(0, Math.min(limit, ids.size()))) {
      locks.add(survey.state(id));
    }
    return new Report(locks, ids.size() - locks.size(), survey.deadlocks(), survey.unseen());
  }

  @Override
  boolean look(Actives actives) throws IOException {
    Report report = actives.betweenMoves(() -> read(actives));
    deadlocked = !report.deadlocks().isEmpty();
    if (json) {
      showJson(report);
    } else {
      describe(report);
    }
    if (!report.unseen().isEmpty()) {
      remark("oneheap: Some nodes' threads are unseen, so this may not be the whole picture.");
    }
    return report.unseen().isEmpty();
  }

  /** An object's main lock is shown even if idle, since some node may have its grant. */
  private List<Long> choose(Browser browser, LockSurvey survey) throws IOException {
    List<Long> inUse = survey.inUse();
    if (object == null) {
      return inUse.stream()
          .filter(id -> name == null ? all || !survey.isOffice(id) : name.equals(survey.nameOf(id)))
          .toList();
    }
    List<Long> own = browser.locksOf(resolve(browser, object));
    return own.stream().filter(id -> id.equals(own.get(0)) || inUse.contains(id)).toList();
  }

  /** picocli exits with the greater of this and the command's own code. */
  @Override
  public int getExitCode() {
    return deadlocked ? DEADLOCK : 0;
  }

  private void describe(Report report) {
    for (State state : report.locks()) {
      show("%s", text(state.lock()));
      state.grants().forEach(to -> show("  granted to %s, to %s", text(to.node()), to.mode()));
      describe("held", state.holders());
      describe("awaited", state.waiters());
      if (state.holders().isEmpty() && state.waiters().isEmpty()) {
        show("  no thread that was seen holds or awaits it");
      }
      show("");
    }
    if (report.omittedLocks() > 0) {
      show("%,d more locks are in use. See --limit.", report.omittedLocks());
    } else if (report.locks().isEmpty()) {
      show("No thread that was seen holds or awaits %s.", name == null ? "a lock" : "that lock");
    }
    for (List<Wait> cycle : report.deadlocks()) {
      show("DEADLOCK");
      for (Wait wait : cycle) {
        show("  %s", text(wait.waiter()));
        wait.waiter().stack().stream().limit(1).forEach(frame -> show("      at %s", frame));
        show("    waits for %s, behind", text(wait.lock()));
      }
      show("  %s", text(cycle.get(0).waiter()));
    }
    report.unseen().forEach(node -> show("Not all threads were seen on %s.", text(node)));
  }

  private void describe(String how, List<User> users) {
    users.stream().limit(THREADS_SHOWN).forEach(user -> describe(how, user));
    if (users.size() > THREADS_SHOWN) {
      show("  %s by %,d more threads, which --json lists", how, users.size() - THREADS_SHOWN);
    }
  }

  private void describe(String how, User user) {
    show("  %s to %s for %,.1f s by %s", how, user.mode(), user.ageMillis() / 1e3, text(user));
    user.stack().forEach(frame -> show("      at %s", frame));
  }

  private static String text(Lock lock) {
    return lock.name() == null
        ? (lock.id() + " " + lock.owner() + " " + lock.about()).strip()
        : lock.id() + " named \"" + lock.name() + '"';
  }

  private static String text(User user) {
    return '"' + user.thread() + "\" #" + user.threadId() + " on " + text(user.node());
  }

  private static String text(NodeName node) {
    return node.name() + " (" + node.id() + ")";
  }
}
