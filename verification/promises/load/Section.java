package promises.load;

import static promises.load.Journal.log;
import static promises.load.Journal.now;
import static promises.load.Journal.openCall;

import io.oneheap.LaterBatchRefusedException;
import io.oneheap.PartlySavedException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** One thread's outermost section. If an exception leaves it, the record gets its calls. */
final class Section {
  interface Body<T, E extends Exception> {
    T run() throws E;
  }

  private static final ThreadLocal<Section> own = ThreadLocal.withInitial(Section::new);

  private final List<Long> calls = new ArrayList<>();
  private boolean entered;
  private boolean hasSignalled;
  private boolean hasSetOffWork;
  private Throwable recorded;

  /** Runs a body that takes a lock and leaves it. The thread's open call belongs to it. */
  static <T, E extends Exception> T around(Body<T, E> body) throws E {
    Section section = own.get();
    if (section.entered) {
      return body.run();
    }
    section.begin(openCall());
    section.entered = true;
    try {
      return body.run();
    } catch (RuntimeException e) {
      section.record(e);
      throw e;
    } finally {
      section.entered = false;
    }
  }

  static void add(long call) {
    if (own.get().entered) {
      own.get().calls.add(call);
    }
  }

  /** A section that has set an unshared flag or reference may have woken a worker. */
  static void signals() {
    own.get().hasSignalled = true;
  }

  /**
   * Makes output under a lock, after which no exception may say that the section can be repeated.
   */
  static void setOffWork() {
    try (OutputStream outside = new FileOutputStream("/dev/null")) {
      outside.write(0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    own.get().hasSetOffWork = own.get().hasSignalled = true;
  }

  static boolean claimsASave(Throwable e) {
    return e instanceof PartlySavedException || e instanceof LaterBatchRefusedException;
  }

  /** What a section that had saved nothing would have thrown. */
  static Throwable reason(Throwable e) {
    return claimsASave(e) && e.getCause() != null ? e.getCause() : e;
  }

  /** A claim from outside {@link #around} can only be about the one call that was open. */
  static void caught(Throwable e, long call) {
    if (!claimsASave(e) || own.get().recorded == e) {
      return;
    }
    Section alone = new Section();
    alone.begin(call);
    alone.record(e);
  }

  private void begin(long call) {
    calls.clear();
    hasSignalled = hasSetOffWork = false;
    if (call != 0) {
      calls.add(call);
    }
  }

  private void record(Throwable e) {
    recorded = e;
    log(
        "unwound",
        e.getClass().getSimpleName(),
        reason(e).getClass().getSimpleName(),
        now(),
        Thread.currentThread().getName().replace(' ', '-')
            + (hasSetOffWork ? "+set-off" : "")
            + (hasSignalled ? "+signal" : ""),
        Audit.words(calls));
  }
}
