package io.oneheap.cli;

import io.oneheap.admin.client.Actives;
import io.oneheap.admin.inspect.Browser;
import io.oneheap.admin.inspect.TaskSurvey;
import io.oneheap.admin.inspect.TaskSurvey.Backlog;
import io.oneheap.admin.inspect.Texts;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "tasks",
    sortOptions = false,
    description = "Shows an executor's tasks that are due, the oldest, and those that have failed.")
final class TasksCommand extends LookCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "NAME",
      description = "The name that was given to heap.executor. With none, it lists the names.")
  @Nullable String name;

  @Override
  boolean look(Actives actives) throws IOException {
    String executor = name;
    if (executor == null) {
      list(
          List.copyOf(
              actives.betweenMoves(() -> TaskSurvey.executors(new Browser(actives))).keySet()));
      return true;
    }
    Backlog backlog =
        actives
            .betweenMoves(
                () ->
                    TaskSurvey.of(
                        new Browser(actives),
                        executor,
                        TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis())))
            .orElseThrow(
                () -> failure("No executor is named \"%s\". See `oneheap tasks`.", executor));
    if (json) {
      showJson(backlog);
    } else {
      describe(backlog);
    }
    return true;
  }

  private void list(List<String> executors) {
    if (json) {
      showJson(Map.of("executors", executors));
    } else if (executors.isEmpty()) {
      show("The heap has no executors.");
    } else {
      executors.forEach(executor -> show("%s", executor));
    }
  }

  private void describe(Backlog backlog) {
    show(
        "%,d due, up to %,d for later, %,d failed",
        backlog.due(), backlog.later(), backlog.failed());
    if (backlog.due() > 0) {
      show("");
      show("%11s %12s  %s", "DUE", "OLDEST", "CLASS");
      for (TaskSurvey.Group group : backlog.classes()) {
        show("%,11d %,10.1f s  %s", group.due(), group.oldestMillis() / 1e3, group.type());
      }
      show("");
      show("The oldest:");
      for (TaskSurvey.Task task : backlog.oldest()) {
        show("  %,.1f s  %s", task.lateMillis() / 1e3, Texts.cut(Texts.of(task.task()), "..."));
      }
    }
    if (!backlog.latestFailures().isEmpty()) {
      show("");
      show("The latest failures:");
      backlog.latestFailures().forEach(line -> show("  %s", line));
    }
  }
}
