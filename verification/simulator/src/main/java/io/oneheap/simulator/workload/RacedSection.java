package io.oneheap.simulator.workload;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A getter or a setter that {@link Racer}s call. It is the same in place and on a holder. */
record RacedSection(Worker worker, Strand strand, long lock, long object, int slot) {
  static final long HOT_LOCK = Ids.bucket(300L << 40);

  // What an offer's parcel starts with.
  static final String GET = "get";
  static final String SET = "set";

  /** Runs the section that a parcel names: its kind, object and slot, and a setter's values. */
  static void serve(
      Worker worker, Strand strand, @Nullable Object[] parcel, Consumer<@Nullable Object> answer) {
    RacedSection section =
        new RacedSection(
            worker,
            strand,
            HOT_LOCK,
            (Long) requireNonNull(parcel[1]),
            (Integer) requireNonNull(parcel[2]));
    if (GET.equals(parcel[0])) {
      section.get(answer);
    } else {
      section.set(
          (String) requireNonNull(parcel[3]), (String) requireNonNull(parcel[4]), answer::accept);
    }
  }

  void get(Consumer<@Nullable Object> then) {
    worker.steps.add(() -> worker.calls.acquire(strand, worker.node.handle(lock), Mode.WRITE));
    worker.read(strand, object, version -> leave(() -> then.accept(version.get(slot))));
  }

  /**
   * A change under this very lock would excuse the write, so it then gives up. It overwrites any
   * other change, and so must be refused. The answer is whether it wrote.
   */
  void set(String expected, String value, Consumer<Boolean> then) {
    worker.steps.add(() -> worker.calls.acquire(strand, worker.node.handle(lock), Mode.WRITE));
    worker.read(
        strand,
        object,
        version -> {
          String present = (String) requireNonNull(version.get(slot));
          boolean writes = present.equals(expected) || !RaceCheck.haveOneLock(present, value);
          if (writes) {
            worker.steps.add(
                () -> worker.calls.set(strand, worker.node.handle(object), slot, value));
          }
          leave(() -> then.accept(writes));
        });
  }

  private void leave(Runnable then) {
    worker.steps.add(() -> worker.calls.release(strand, worker.node.handle(lock)));
    worker.run(then);
  }
}
