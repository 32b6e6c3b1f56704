package io.oneheap.runtime.shipping;

import io.oneheap.node.api.Node;
import io.oneheap.node.section.Speculation;
import io.oneheap.node.section.Strand;
import io.oneheap.runtime.fields.Sketch;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.sharing.InitializerEffects;
import io.oneheap.runtime.sharing.NodeWideState;
import io.oneheap.runtime.sharing.Seals;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.spi.ExecutorThread;
import io.oneheap.runtime.types.UnguardedCode;
import io.oneheap.runtime.types.WovenFields;
import java.lang.reflect.Modifier;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The guards that woven code calls before it uses anything that may be local to a node. Each does
 * nothing, unless the thread is running a shipped section. Those on classes also stop a delegated
 * call, and those on what may bring news break a rendering's {@link Seals seal}. Not for programs.
 */
public final class Traps {
  private Traps() {}

  public static void trap(String cause) {
    Body body = Body.current();
    if (body != null) {
      throw body.trap(cause);
    }
    Seals.breakOpen();
  }

  /** Precedes a read of a static final field, or of an enum's final one. */
  public static void reading(String field) {
    ServedBody body = ServedBody.ofAnyCall();
    if (body != null) {
      try {
        body.read(FinalField.named(field));
      } catch (RuntimeException e) { // As when another loader has another version of the class.
        throw body.trap("cannot check " + field + ": " + e);
      }
    } else if (Seals.unbroken() != null && !isImmutable(field)) {
      Seals.breakOpen();
    }
  }

  /**
   * Follows the read of an {@linkplain OutletType outlet} that is only called, and returns what to
   * call.
   *
   * @param owner null if the field is static
   * @param source the class and the method that read it
   */
  public static @Nullable Object outlet(
      @Nullable Object owner, @Nullable Object value, String field, String source) {
    Body body = Body.current();
    if (body == null) {
      Seals.breakOpen();
      return value;
    }
    try {
      return body.standInFor(OutletField.named(field), owner, value).create(source);
    } catch (RuntimeException e) {
      throw body.trap("cannot record calls on " + field + ": " + e);
    }
  }

  private static boolean isImmutable(String field) {
    try {
      return FinalField.named(field).hash() != null;
    } catch (RuntimeException ofAnotherLoader) {
      return false;
    }
  }

  /** Precedes making an instance of a class, or using its statics or its constants. */
  public static void using(@Nullable Object operand) {
    ServedBody body = ServedBody.ofAnyCall();
    if (body != null && operand instanceof Class<?> type) {
      body.using(type);
    } else if (Seals.unbroken() != null
        && operand instanceof Class<?> type
        && UnguardedCode.isIn(type)) {
      Seals.breakOpen();
    }
  }

  /**
   * Precedes the JDK's initialising of a class. A library's own classes and generated ones pass,
   * since it might never recover from an error there.
   */
  public static void reflecting(@Nullable Class<?> type) {
    ServedBody body = ServedBody.ofAnyCall();
    // The test for readiness makes lambdas, whose hidden classes come here.
    if (body == null || type == null || type.isHidden() || Initialisers.isReady(type)) {
      return;
    } else if (CodeDigest.lists(type)) {
      body.using(type);
    } else if (Proxy.isProxyClass(type)) {
      for (Class<?> face : type.getInterfaces()) {
        reflecting(face);
      }
    }
  }

  /**
   * Precedes a reading of the time of day, which is then the holder's. A speculation would be saved
   * after sections that have read later times.
   */
  public static void readingClock() {
    NodeWideState.stopAnySpeculation();
    Body body = Body.current();
    if (body != null) {
      body.trapIfLate();
    }
    Seals.breakOpen();
  }

  /** Is shown each operand of a call on an executor, a future or a clock. */
  public static void usingService(@Nullable Object operand) {
    Body body = Body.current();
    if (body != null && operand != null && Counterparts.isOnlyHere(operand)) {
      throw body.trap("uses a " + operand.getClass().getName() + ", which is its node's own");
    }
    readingClock();
  }

  public static void locking(@Nullable Object monitor) {
    Body body = Body.current();
    if (body != null && monitor != null && Shared.handleOf(monitor) == null) {
      throw body.trap("locks an unshared " + monitor.getClass().getTypeName());
    }
    Seals.locking(monitor);
  }

  /** Precedes {@code ==}. Whether two equal values are one instance depends on the node. */
  public static void comparing(@Nullable Object one, @Nullable Object other) {
    Body body = Body.current();
    if (body != null && one != null && mayBeOne(body, one, other)) {
      throw body.trap("compares a " + one.getClass().getTypeName() + " with ==");
    }
  }

  private static boolean mayBeOne(Body body, Object one, @Nullable Object other) {
    return (Identity.isLostInCopying(one) && one.equals(other))
        || body.mayBeCopyOf(one, other)
        || body.mayBeCopyOf(other, one);
  }

  /** Precedes a call of the JDK's {@code clone}, which copies every field. */
  public static void cloning(@Nullable Object original) {
    Body body = Body.current();
    if (body != null && original != null && hasPerNodeFields(original.getClass())) {
      throw body.trap("clones the per-node fields of a " + original.getClass().getName());
    }
    Sketch.requireWhole(original);
  }

  private static boolean hasPerNodeFields(Class<?> type) {
    return Installation.get().packages().contain(type)
        && (Arrays.stream(type.getDeclaredFields())
                .filter(field -> !field.isSynthetic() && !Modifier.isStatic(field.getModifiers()))
                .anyMatch(field -> WovenFields.numberOf(field) < 0)
            || hasPerNodeFields(type.getSuperclass()));
  }

  public static void hashing(@Nullable Object value) {
    Body body = Body.current();
    if (body != null) {
      Identity.HASH.trapIfShownBy(value, body);
    }
  }

  /** Takes an array or a record, whose parts are hashed. */
  public static void hashingParts(@Nullable Object whole) {
    Body body = Body.current();
    if (body != null) {
      Identity.HASH.trapIfShownByParts(whole, body);
    }
  }

  public static void printing(@Nullable Object value) {
    Body body = Body.current();
    if (body != null) {
      Identity.TEXT.trapIfShownBy(value, body);
    }
  }

  public static void printingParts(@Nullable Object whole) {
    Body body = Body.current();
    if (body != null) {
      Identity.TEXT.trapIfShownByParts(whole, body);
    }
  }

  /** A format prints an argument, or with {@code %h} hashes it. */
  public static void formatting(@Nullable Object value) {
    printing(value);
    hashing(value);
  }

  public static void formattingParts(@Nullable Object arguments) {
    printingParts(arguments);
    hashingParts(arguments);
  }

  /** Precedes a call that may go through a set or a map in its order. */
  public static void ordering(@Nullable Object value) {
    Body body = Body.current();
    if (body != null && value != null) {
      Identity.trapIfOrderVaries(value, body);
    }
  }

  /** Starts a catch clause. */
  public static void catching(Throwable thrown) {
    Body body = Body.current();
    if (body != null && Body.mayBeOwnTrouble(thrown)) {
      throw body.trap("meets " + thrown);
    }
  }

  /** Starts a method that old copies could keep looping, with no read that would end that. */
  public static void mayLoopForEver() {
    if (ExecutorThread.speculating() instanceof Body body) {
      throw body.trap("may loop for ever");
    }
  }

  /** Precedes the store in {@code x.field += amount}, where nothing else uses either value. */
  public static void beginAddition() {
    adding(true);
  }

  public static void endAddition() {
    adding(false);
  }

  private static void adding(boolean isAdding) {
    Speculation speculation =
        ExecutorThread.speculating() == null ? null : Shared.node().strand().speculation();
    if (speculation != null) {
      speculation.isAdding = isAdding;
    }
  }

  public static void looping() {
    Body body = Body.current();
    if (body != null) {
      body.looped();
    }
  }

  /**
   * Starts a static initialiser. It runs once, so it must neither be refused a lock, nor trap, nor
   * have its writes undone with a call's. On an executor, only a library's initialiser or native
   * code gets here. Returns what {@link #endInitialiser} needs.
   */
  public static Object beginInitialiser(String className) {
    Begun begun = new Begun(className, suspendCall());
    InitializerEffects.begin(className);
    return begun;
  }

  private record Begun(String className, @Nullable Runnable resume) {}

  private static @Nullable Runnable suspendCall() {
    ServedBody body = ServedBody.ofAnyCall();
    if (body == null) {
      return Delegation.suspendBody();
    }
    ExecutorThread.guard(null);
    Node node = Shared.node();
    Strand own = node.newStrand();
    own.locks().bar(body.lock);
    Strand executors = node.swapStrand(own);
    return () -> {
      node.swapStrand(executors);
      ExecutorThread.guard(body);
    };
  }

  public static void endInitialiser(Object state) {
    Begun begun = (Begun) state;
    InitializerEffects.end(begun.className);
    if (begun.resume != null) {
      begun.resume.run();
    }
  }
}
