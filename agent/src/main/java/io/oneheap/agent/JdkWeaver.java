package io.oneheap.agent;

import static java.lang.invoke.MethodType.methodType;

import io.oneheap.UnshareableException;
import io.oneheap.runtime.atomics.Diversion;
import java.io.ObjectOutputStream;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.lang.invoke.MethodHandles.Lookup;
import java.security.ProtectionDomain;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@link AtomicWeaver} to a loaded class of the JDK, when a node first shares one of
 * its instances. It stays registered, so that the change outlives another agent's.
 */
final class JdkWeaver implements Consumer<Class<?>>, ClassFileTransformer {
  private final Instrumentation instrumentation;
  private final Lookup insider;
  private final Set<Class<?>> wanted = ConcurrentHashMap.newKeySet();

  // Guarded by this.
  private final Set<Class<?>> woven = new HashSet<>();
  private boolean bridged;

  /** The JVM ignores a transformer's exception, so it is kept here. */
  private volatile @Nullable Throwable failure;

  JdkWeaver(Instrumentation instrumentation, Lookup insider) {
    this.instrumentation = instrumentation;
    this.insider = insider;
  }

  @Override
  public synchronized void accept(Class<?> atomic) {
    try {
      if (!bridged) {
        defineBridge();
        instrumentation.addTransformer(this, true);
        bridged = true;
      }
      retransform(ObjectOutputStream.class);
      retransform(atomic);
    } catch (Throwable e) {
      throw new UnshareableException(
          ("The agent cannot rewrite %s on Java %s (%s). Use a volatile field, or a plain one"
                  + " under synchronized.")
              .formatted(atomic.getName(), Runtime.version(), e));
    }
  }

  private void retransform(Class<?> type) throws Throwable {
    if (!woven.contains(type)) {
      wanted.add(type);
      failure = null;
      instrumentation.retransformClasses(type);
      Throwable thrown = failure;
      if (thrown != null) {
        throw thrown;
      }
      woven.add(type);
    }
  }

  @Override
  public byte @Nullable [] transform(
      @Nullable ClassLoader loader,
      @Nullable String name,
      @Nullable Class<?> redefined,
      @Nullable ProtectionDomain domain,
      byte[] classFile) {
    if (redefined == null || !wanted.contains(redefined)) {
      return null;
    }
    try {
      return redefined == ObjectOutputStream.class
          ? AtomicWeaver.weaveSerialization(classFile)
          : AtomicWeaver.weaveAtomic(classFile);
    } catch (RuntimeException | Error e) {
      failure = e;
      return null;
    }
  }

  /** The JDK cannot see the runtime, so it calls through the fields of a class of its own. */
  private void defineBridge() throws Throwable {
    Class<?> unsafe = Class.forName("jdk.internal.misc.Unsafe");
    byte[] code = AtomicWeaver.bridge();
    Class<?> bridge =
        (Class<?>)
            insider
                .unreflect(
                    unsafe.getMethod(
                        "defineClass",
                        String.class,
                        byte[].class,
                        int.class,
                        int.class,
                        ClassLoader.class,
                        ProtectionDomain.class))
                .invokeWithArguments(
                    insider.findStatic(unsafe, "getUnsafe", methodType(unsafe)).invoke(),
                    null,
                    code,
                    0,
                    code.length,
                    null,
                    null);
    Predicate<Object> diverts = Diversion::diverts;
    Function<@Nullable Object[], @Nullable Object> call = Diversion::call;
    Function<Object, Object> copy = Diversion::forSerialization;
    // Once woven, loading a class may itself use an atomic. So all that they ask is linked first.
    if (diverts.test(bridge)) {
      throw new IllegalStateException("A class is never shared");
    }
    insider.findStaticSetter(bridge, AtomicWeaver.DIVERTS, Predicate.class).invoke(diverts);
    insider.findStaticSetter(bridge, AtomicWeaver.CALL, Function.class).invoke(call);
    insider.findStaticSetter(bridge, AtomicWeaver.COPY, Function.class).invoke(copy);
  }
}
