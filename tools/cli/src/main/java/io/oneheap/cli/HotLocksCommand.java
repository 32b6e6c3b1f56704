package io.oneheap.cli;

import io.oneheap.admin.client.Actives;
import io.oneheap.admin.inspect.Browser;
import io.oneheap.admin.inspect.HotLock;
import io.oneheap.admin.inspect.LockLabels;
import io.oneheap.protocol.operator.Request;
import io.oneheap.protocol.operator.Vitals;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;

@Command(
    name = "hot-locks",
    sortOptions = false,
    description = {
      "Lists the 20 locks that nodes queued for most in the last 2 seconds.",
      "It also names the sections that are not shipped to them, with the cause."
    })
final class HotLocksCommand extends LookCommand {
  @Override
  boolean look(Actives actives) throws IOException {
    List<Vitals> vitals = new ArrayList<>();
    for (int stripe : actives.serving()) {
      vitals.add(actives.ask(stripe, Request.vitals()));
    }
    List<HotLock> locks =
        actives.betweenMoves(
            () -> {
              Browser browser = new Browser(actives);
              return HotLock.of(
                  vitals,
                  browser,
                  askNodes(actives, false).all(),
                  new LockLabels(actives, browser));
            });
    if (json) {
      showJson(Map.of("locks", locks));
    } else if (locks.isEmpty()) {
      show("No lock has lately moved between nodes.");
    } else {
      show("%11s %12s  %s", "HAND-OFFS/S", "MEAN WAIT", "LOCK");
      for (HotLock lock : locks) {
        show(
            "%,11.1f %,9.1f ms  %s %s %s",
            lock.handOffsPerSecond(), lock.meanWaitMillis(), lock.id(), lock.owner(), lock.about());
      }
      advise(locks);
    }
    return true;
  }

  private void advise(List<HotLock> locks) {
    List<String> places =
        locks.stream()
            .flatMap(lock -> lock.delegateAt().stream().map(site -> lock.owner() + " at " + site))
            .distinct()
            .toList();
    if (!places.isEmpty()) {
      show("");
      show("These sections move their lock:");
      places.forEach(place -> show("  %s", place));
      show("A section runs on its lock's node if it uses no local collection, lock or I/O.");
      show(
          "Make the objects that it changes or stores inside it, and do a node's own work before or after it.");
    }
  }
}
