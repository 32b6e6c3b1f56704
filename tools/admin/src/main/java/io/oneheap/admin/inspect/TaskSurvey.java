package io.oneheap.admin.inspect;

import io.oneheap.admin.inspect.Browser.Cells;
import io.oneheap.admin.inspect.Browser.Reference;
import io.oneheap.admin.inspect.Browser.Value;
import io.oneheap.protocol.Composite;
import io.oneheap.protocol.Ref;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads an executor's agendas, pages and jobs as they are saved, so it works with no node running.
 * It knows the fields of the runtime's stored classes, which can never be renamed.
 */
public final class TaskSurvey {
  private static final String AGENDAS = "oneheap/executor/";
  private static final Pattern ROOT_OF_AGENDAS =
      Pattern.compile("((?:[\\w.-]+::)?)" + AGENDAS + "(.+)", Pattern.DOTALL);
  private static final int OLDEST_SHOWN = 5;

  /** The due tasks of one class. */
  public record Group(String type, long due, long oldestMillis) {}

  /** A due task, and the id of its future. */
  public record Task(String future, long lateMillis, @Nullable Object task) {}

  /**
   * One executor's tasks.
   *
   * @param later at most how many are not due yet, since cancelled ones are counted
   */
  public record Backlog(
      long due,
      long later,
      long failed,
      List<Group> classes,
      List<Task> oldest,
      List<String> latestFailures) {}

  private record DueJob(long id, long lateMillis, @Nullable Object task) {}

  private final Browser browser;
  private final long nowNanos;
  private final Map<String, Group> groups = new HashMap<>();
  private final List<DueJob> oldest = new ArrayList<>();
  private long later;

  private TaskSurvey(Browser browser, long nowNanos) {
    this.browser = browser;
    this.nowNanos = nowNanos;
  }

  /** Returns each executor's root, by the executor's name with any namespace before it. */
  public static Map<String, String> executors(Browser browser) throws IOException {
    Map<String, String> roots = new TreeMap<>();
    for (String root : browser.rootNames()) {
      Matcher parts = ROOT_OF_AGENDAS.matcher(root);
      if (parts.matches()) {
        roots.put(parts.group(1) + parts.group(2), root);
      }
    }
    return roots;
  }

  /** Returns nothing if there is no such executor. */
  public static Optional<Backlog> of(Browser browser, String executor, long nowNanos)
      throws IOException {
    TaskSurvey survey = new TaskSurvey(browser, nowNanos);
    String root = executors(browser).get(executor);
    if (root == null) {
      return Optional.empty();
    }
    for (long page : survey.pages(survey.inside(survey.root(root)))) {
      survey.count(page);
    }
    return Optional.of(
        survey.result(survey.root(root.replaceFirst(AGENDAS, "oneheap/failed tasks/"))));
  }

  private List<Long> root(String name) throws IOException {
    return browser.root(name).map(Browser.Entry::value).orElse(null) instanceof Reference root
        ? List.of(Long.parseLong(root.id().substring(1)))
        : List.of();
  }

  private Set<Long> pages(List<Long> agendas) throws IOException {
    Set<Long> pages = new LinkedHashSet<>();
    for (String tickets : List.of("waiting", "claims")) { // In the order in which they move.
      pages.addAll(field(inside(inside(field(agendas, tickets))), "page"));
    }
    return pages;
  }

  private void count(long pageId) throws IOException {
    Cells page = browser.cells(List.of(pageId)).get(0);
    if (!(value(page, "size") instanceof Integer size)
        || !(value(page, "jobs") instanceof Ref jobsId)
        || !(value(page, "dueNanos") instanceof Ref timesId)) {
      return; // It has been finished, and collected.
    }
    List<Cells> arrays = browser.cells(List.of(jobsId.id(), timesId.id()));
    List<Cell> jobs = arrays.get(0).first();
    List<Cell> times = arrays.get(1).first();
    Map<Long, Set<Long>> dueTimesByJob = new HashMap<>();
    for (int line = 0; line < size && line < Math.min(jobs.size(), times.size()); line++) {
      if (times.get(line).value() instanceof Long time
          && jobs.get(line).value() instanceof Ref job) {
        if (time > nowNanos) {
          later++;
        } else {
          dueTimesByJob.computeIfAbsent(job.id(), first -> new LinkedHashSet<>()).add(time);
        }
      }
    }
    add(waitingAmong(dueTimesByJob));
  }

  /** A line's run is over if its job has ended, or has moved on to a later run. */
  private List<DueJob> waitingAmong(Map<Long, Set<Long>> dueTimesByJob) throws IOException {
    List<Long> ids = List.copyOf(dueTimesByJob.keySet());
    List<Cells> jobs = browser.cells(ids);
    List<DueJob> waiting = new ArrayList<>();
    for (int i = 0; i < ids.size(); i++) {
      Cells job = jobs.get(i);
      if (value(job, "state") instanceof Composite state
          && state.parts().contains("WAITING")
          && value(job, "dueNanos") instanceof Long time
          && dueTimesByJob.getOrDefault(ids.get(i), Set.of()).contains(time)) {
        waiting.add(new DueJob(ids.get(i), (nowNanos - time) / 1_000_000, value(job, "task")));
      }
    }
    return waiting;
  }

  private void add(List<DueJob> jobs) throws IOException {
    Map<Long, String> types = browser.typesOf(idsIn(jobs.stream().map(DueJob::task).toList()));
    for (DueJob job : jobs) {
      String type =
          job.task() instanceof Ref task
              ? String.valueOf(types.get(task.id()))
              : browser.show(job.task(), 0) instanceof Value constant ? constant.type() : "unknown";
      groups.merge(
          type,
          new Group(type, 1, job.lateMillis()),
          (sofar, one) ->
              new Group(type, sofar.due() + 1, Math.max(sofar.oldestMillis(), one.oldestMillis())));
    }
    oldest.addAll(jobs);
    oldest.sort(Comparator.comparingLong(DueJob::lateMillis).reversed());
    oldest.subList(Math.min(OLDEST_SHOWN, oldest.size()), oldest.size()).clear();
  }

  private Backlog result(List<Long> failedTasks) throws IOException {
    List<Task> tasks = new ArrayList<>();
    for (DueJob job : oldest) {
      tasks.add(new Task(Browser.text(job.id()), job.lateMillis(), browser.show(job.task(), 1)));
    }
    long failed = 0;
    for (Cells record : browser.cells(failedTasks)) {
      failed += value(record, "count") instanceof Long count ? count : 0;
    }
    List<String> lines = new ArrayList<>();
    for (Cells latest : browser.cells(field(failedTasks, "latest"))) {
      for (Cell line : latest.first()) {
        lines.add(String.valueOf(browser.showValue(line)));
      }
    }
    List<Group> classes = new ArrayList<>(groups.values());
    classes.sort(Comparator.comparingLong(Group::due).reversed());
    return new Backlog(
        classes.stream().mapToLong(Group::due).sum(), later, failed, classes, tasks, lines);
  }

  /** Returns the objects that are the values of these collections. */
  private List<Long> inside(List<Long> collections) throws IOException {
    return idsIn(
        browser.cells(collections).stream()
            .flatMap(each -> each.first().stream())
            .map(Cell::value)
            .toList());
  }

  private List<Long> field(List<Long> objects, String name) throws IOException {
    return idsIn(browser.cells(objects).stream().map(each -> value(each, name)).toList());
  }

  private static @Nullable Object value(Cells object, String field) {
    return object.first().stream()
        .filter(cell -> field.equals(cell.key()))
        .map(Cell::boxed)
        .filter(Objects::nonNull)
        .findAny()
        .orElse(null);
  }

  private static List<Long> idsIn(List<?> values) {
    return values.stream().filter(Ref.class::isInstance).map(ref -> ((Ref) ref).id()).toList();
  }
}
