package io.oneheap.runtime.shipping;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.oneheap.node.object.Handle;
import io.oneheap.runtime.sharing.BlockExposure;
import io.oneheap.runtime.sharing.Shared;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The calls on outlets in one run of a section. Its caller makes them once that run has taken
 * effect, so those of any other run are never made.
 */
final class RecordedCalls {
  /** Precedes a task, in the place of the number of statements. */
  private static final int TASK = -1;

  /**
   * One statement.
   *
   * @param outlet the outlet, or on a holder its {@linkplain OutletField#key key}
   * @param chain each call after the first is on the result of the last
   */
  private record Statement(OutletField field, Object outlet, List<OutletCall> chain) {}

  /** A run that is due soon, for which the caller's {@code shutdown} must wait. */
  record Task(Counterparts.NamedExecutor executor, Handle job, long dueNanos, long delayNanos) {}

  final List<Task> tasks = new ArrayList<>(0);

  private final List<Statement> statements = new ArrayList<>(0);
  private boolean prints;

  void add(OutletField field, Object outlet, List<OutletCall> chain) {
    if (!chain.isEmpty()) {
      prints |= field.type.prints();
      statements.add(new Statement(field, outlet, chain));
    }
  }

  /** Tells whether any of them {@linkplain OutletType#prints prints}. */
  boolean prints() {
    return prints;
  }

  /** Removes a chain if it is the latest, and returns whether it was. */
  boolean takeBack(Object chain) {
    int last = statements.size() - 1;
    boolean isLatest = last >= 0 && (Object) statements.get(last).chain == chain;
    if (isLatest) {
      statements.remove(last);
    }
    return isLatest;
  }

  void packInto(List<@Nullable Object> answer, Parcel parcel, Site site) throws Parcel.CannotSend {
    for (Task task : tasks) { // Only a caller that has sent an executor gets any.
      answer.add(parcel.plain(TASK));
      answer.add(parcel.pack(task.executor));
      answer.add(parcel.plain(task.job));
      answer.add(parcel.plain(task.dueNanos));
      answer.add(parcel.plain(task.delayNanos));
    }
    answer.add(parcel.plain(statements.size()));
    for (Statement statement : statements) {
      answer.add(parcel.plain(statement.outlet));
      answer.add(parcel.plain(statement.chain.size()));
      for (OutletCall call : statement.chain) {
        call.packInto(answer, parcel, site);
      }
    }
  }

  /** Takes the parcel that sent the inputs. */
  void unpack(Iterator<@Nullable Object> answer, Parcel parcel, Site site) {
    int left;
    while ((left = OutletCall.nextInt(answer)) == TASK) {
      tasks.add(
          new Task(
              (Counterparts.NamedExecutor) requireNonNull(parcel.unpack(answer.next())),
              Shared.node().walks.resolve(requireNonNull(answer.next())),
              (Long) requireNonNull(answer.next()),
              (Long) requireNonNull(answer.next())));
    }
    for (; left > 0; left--) {
      Outlets.Described outlet = parcel.outlets.described((Long) requireNonNull(answer.next()));
      Class<?> type = outlet.field().javaType();
      List<OutletCall> chain = new ArrayList<>(1);
      for (int calls = OutletCall.nextInt(answer); calls > 0; calls--) {
        OutletCall call = OutletCall.unpack(type, answer, parcel, site);
        chain.add(call);
        type = call.method().getReturnType();
      }
      add(outlet.field(), outlet.value(), chain);
    }
  }

  void make() {
    tasks.forEach(task -> task.executor.adopt(task.job, task.dueNanos, task.delayNanos));
    for (Statement statement : statements) {
      BlockExposure.expose(); // The section is saved, but a block around it still runs.
      makeOn(statement.outlet, statement.chain);
    }
  }

  private static void makeOn(Object outlet, List<OutletCall> chain) {
    Object receiver = outlet;
    for (OutletCall call : chain) {
      receiver = call.makeOn(requireNonNull(receiver));
    }
  }

  /**
   * Prints the lines on the holder. A static outlet is there too. One in an input is gone with the
   * caller, so its calls are logged as text.
   */
  void printForLostCaller() {
    for (Statement statement : statements) {
      OutletField field = statement.field;
      Object own = field.valueIn(null);
      if (field.type.prints() && own != null) {
        makeOn(own, statement.chain);
      } else if (field.type.prints()) {
        String calls = statement.chain.stream().map(OutletCall::describe).collect(joining("."));
        System.getLogger(field.name).log(System.Logger.Level.WARNING, calls);
      }
    }
  }
}
