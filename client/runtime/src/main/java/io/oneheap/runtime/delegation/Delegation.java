package io.oneheap.runtime.delegation;

import static java.util.Objects.requireNonNull;

import io.oneheap.HeapException;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.UnshareableException;
import io.oneheap.node.delegation.Run;
import io.oneheap.node.state.Handle;
import io.oneheap.node.strand.Strand;
import io.oneheap.node.threads.Node;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.sharing.HeldMonitors;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.spi.Shareable;
import org.jspecify.annotations.Nullable;

/**
 * What a woven {@link io.oneheap.Delegated} method calls first, and the far end of such a call. Not
 * for programs.
 *
 * <p>A call's parcel is the method's id and then its arguments. An answer is the result, or else a
 * null and then what was {@link Thrown}. Whatever cannot travel makes the call run in place, where
 * it works as in one JVM.
 */
public final class Delegation {
  private Delegation() {}

  /** Returns whether the method must go through {@link #call}. That enters it again. */
  public static boolean intercepts(Object target) {
    Handle handle = target instanceof Shareable shareable ? shareable.oneheapHandle() : null;
    if (handle == null) {
      return false;
    }
    Strand strand = Shared.node().strand();
    return !strand.holds(handle)
        && !strand.isInSnapshot()
        && !HeldMonitors.current().contains(target);
  }

  public static @Nullable Object call(Object target, long id, @Nullable Object[] arguments)
      throws Throwable {
    DelegatedMethod method = requireNonNull(DelegatedMethod.find(target, id));
    Handle lock = requireNonNull(Shared.handleOf(target));
    // On another thread, the body could wait for a monitor that its own caller is inside.
    boolean staysHere = method.staysHere || HeldMonitors.current().any();
    @Nullable Object[] parcel = staysHere ? null : pack(method, arguments);
    @Nullable Object[] answer = parcel == null ? null : Shared.node().delegate(lock, parcel);
    if (answer == null || answer.length == 0) {
      return runInPlace(method, target, lock, arguments);
    }
    Throwable thrown;
    try {
      if (answer.length == 1) {
        return CallArguments.unpack(answer[0]);
      }
      thrown = Thrown.unpack(answer[1], method.declarer);
    } catch (HeapException e) {
      String message =
          "The call of %s took effect, but this node cannot read its outcome. %s"
              .formatted(method.name, e.getMessage());
      throw e instanceof UnshareableException
          ? new UnshareableException(message)
          : new OutcomeUnknownException(message);
    }
    throw thrown;
  }

  private static @Nullable Object @Nullable [] pack(
      DelegatedMethod method, @Nullable Object[] arguments) {
    @Nullable Object[] parcel = new Object[1 + arguments.length];
    parcel[0] = method.id;
    CallArguments packer = new CallArguments();
    try {
      for (int i = 0; i < arguments.length; i++) {
        parcel[1 + i] = packer.pack(arguments[i]);
      }
      return parcel;
    } catch (CallArguments.CannotSend | RuntimeException e) {
      method.warnOnce("an argument", e);
      return null;
    }
  }

  private static @Nullable Object runInPlace(
      DelegatedMethod method, Object target, Handle lock, @Nullable Object[] arguments)
      throws Throwable {
    Node node = Shared.node();
    Strand strand = node.strand();
    node.acquire(strand, lock, Mode.WRITE);
    strand.beginBody(lock, method.name);
    try {
      Object result = method.invoke(target, arguments);
      packOutcome(method, result, null);
      return result;
    } catch (HeapException e) {
      throw strand.hasDrafts() ? node.fail(strand, e) : e;
    } catch (Exception e) {
      packOutcome(method, null, e);
      throw e;
    } finally {
      strand.endBody();
      node.release(strand, lock);
    }
  }

  /** Returns the answer, or null. Either way the method learns whether its calls can travel. */
  private static @Nullable Object @Nullable [] packOutcome(
      DelegatedMethod method, @Nullable Object result, @Nullable Throwable thrown) {
    try {
      @Nullable Object[] answer =
          thrown == null
              ? new @Nullable Object[] {new CallArguments().pack(result)}
              : new @Nullable Object[] {null, Thrown.pack(thrown, method.declarer)};
      if (method.staysHere) {
        method.staysHere = false;
      }
      return answer;
    } catch (CallArguments.CannotSend
        | RuntimeException e) { // Packing runs the program's own conversions.
      method.staysHere = true;
      method.warnOnce(thrown == null ? "its result" : "what it throws", e);
      return null;
    }
  }

  /** Runs other nodes' calls. The thread works as the run's strand. */
  public static void serve(Run run) {
    for (@Nullable Object[] parcel; (parcel = run.next()) != null; ) {
      Object target;
      DelegatedMethod method;
      @Nullable Object[] arguments;
      try {
        target = requireNonNull(Shared.decode(run.lock()));
        method = DelegatedMethod.find(target, (Long) requireNonNull(parcel[0]));
        arguments = new Object[parcel.length - 1];
        for (int i = 0; i < arguments.length; i++) {
          arguments[i] = CallArguments.unpack(parcel[1 + i]);
        }
      } catch (RuntimeException | LinkageError e) {
        run.decline(); // This node lacks a class. The caller has it.
        continue;
      }
      if (method == null || !method.accepts(arguments)) {
        run.decline();
      } else {
        runBody(run, method, target, arguments);
      }
    }
  }

  private static void runBody(
      Run run, DelegatedMethod method, Object target, @Nullable Object[] arguments) {
    @Nullable Object[] answer;
    run.strand().beginBody(run.lock(), method.name);
    try {
      answer = packOutcome(method, method.invoke(target, arguments), null);
    } catch (HeapException | Error e) {
      answer = null; // It may be this node's own trouble. If not, the caller meets it in place.
    } catch (Throwable e) {
      answer = packOutcome(method, null, e);
    } finally {
      run.strand().endBody();
    }
    if (answer == null) {
      run.undo();
    } else {
      run.answer(answer);
    }
  }
}
