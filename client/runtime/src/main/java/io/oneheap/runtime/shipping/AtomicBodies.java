package io.oneheap.runtime.shipping;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.api.Blocks;
import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.CallSite;
import io.oneheap.node.section.Strand;
import io.oneheap.runtime.monitors.HotLockAdvice;
import io.oneheap.runtime.monitors.Unwinding;
import io.oneheap.runtime.sharing.Shared;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Ships the body of one call of {@code heap.atomically}. A shipped section is saved whole or not at
 * all in any case, so it only remains to drop the writes of one that throws. Not for programs.
 *
 * <p>The caller takes the locks in their order, and offers the body on one that may be hot. The
 * holder takes those that come later, and never waits for one. So no new deadlock can arise.
 */
public final class AtomicBodies<T extends @Nullable Object> implements Blocks.Elsewhere<T> {
  /** The name of the one twin that all bodies have. */
  static final String TWIN = "performBody";

  /** How the name of a body's site begins. */
  static final String PREFIX = "atomically in ";

  private static final ClassValue<Site> SITES =
      new ClassValue<>() {
        @Override
        protected Site computeValue(Class<?> type) {
          return Site.ofBody(type);
        }
      };

  private final Collection<?> locked;
  private final Object body;
  private final boolean hasResult;

  /** The body is the program's own {@code Supplier}, or with no result its {@code Runnable}. */
  public AtomicBodies(Collection<?> locked, Object body, boolean hasResult) {
    this.locked = locked;
    this.body = body;
    this.hasResult = hasResult;
  }

  @Override
  @SuppressWarnings("unchecked")
  public @Nullable Supplier<T> offer(Handle lock, List<Handle> later) {
    Locals inputs = mayOffer(lock) ? inputs(lock, later) : null;
    Locals outputs = inputs == null ? null : ship(lock, body.getClass(), inputs);
    if (outputs != null) {
      return () -> (T) outputs.nextObject();
    }
    Node node = Shared.node();
    Object owner = node.hotLocks().isSought(lock) ? ownerOf(lock) : null;
    if (owner != null
        && !node.strand().holds(lock)
        && !Offers.staysForOthers(lock, SITES.get(body.getClass()))) {
      HotLockAdvice.giveForBody(node, owner, body.getClass());
    }
    return null;
  }

  @Override
  public CallSite site() {
    return SITES.get(body.getClass()).callSite;
  }

  /**
   * Offers the run of an executor's task, which needs its job's monitor too. Returns false if that
   * has had no effect.
   */
  public static boolean offerTask(Handle lock, Runnable run, Object job, Class<?> task) {
    return mayOffer(lock)
        && ship(lock, task, Locals.empty().add(run).add((Object) false).add(job)) != null;
  }

  private static boolean mayOffer(Handle lock) {
    return Offers.isWorthOffering(lock) && Offers.knowsParts(lock);
  }

  private static @Nullable Locals ship(Handle lock, Class<?> code, Locals inputs) {
    Locals outputs;
    try {
      outputs = Offers.ship(lock, SITES.get(code), inputs);
    } catch (Throwable e) {
      throw Unwinding.<RuntimeException>unchecked(e); // Kotlin's code may throw anything.
    }
    if (outputs != null) {
      Shared.node().shipping.restFromSpeculating(lock);
    }
    return outputs;
  }

  /** Returns null if a later lock cannot be named to the holder, or is the hot one. */
  private @Nullable Locals inputs(Handle first, List<Handle> later) {
    Locals inputs = Locals.empty().add(body).add((Object) hasResult);
    for (Handle lock : later) {
      Object owner = ownerOf(lock);
      if (owner == null
          || (lock.isKnownHot() && !first.isKnownHot() && !Shared.node().strand().holds(lock))) {
        return null;
      }
      inputs.add(owner);
    }
    return inputs;
  }

  private @Nullable Object ownerOf(Handle lock) {
    for (Object each : locked) {
      if (Objects.equals(lock, Shared.handleOf(each))) {
        return each;
      }
    }
    return null;
  }

  static Locals performBody(Locals inputs) {
    Object body = requireNonNull(inputs.nextObject());
    boolean hasResult = (Boolean) requireNonNull(inputs.nextObject());
    Node node = Shared.node();
    Strand strand = node.strand();
    List<Handle> taken = new ArrayList<>(0);
    try {
      for (Object owner : inputs.values.subList(2, inputs.values.size())) {
        Handle lock = requireNonNull(Shared.handleOf(owner));
        node.acquireMonitor(strand, lock);
        taken.add(lock);
      }
      return Locals.empty()
          .add(strand.work().<@Nullable Object>notingReads(() -> run(body, hasResult)));
    } finally {
      taken.forEach(lock -> node.release(strand, lock));
    }
  }

  private static @Nullable Object run(Object body, boolean hasResult) {
    if (hasResult) {
      return ((Supplier<?>) body).get();
    }
    ((Runnable) body).run();
    return null;
  }
}
