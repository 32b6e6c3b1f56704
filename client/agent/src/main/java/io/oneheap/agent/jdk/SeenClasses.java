package io.oneheap.agent.jdk;

import io.oneheap.agent.classfile.Reach;
import io.oneheap.runtime.jvm.JdkInternals;
import java.lang.instrument.Instrumentation;
import java.lang.ref.Reference;
import java.lang.ref.SoftReference;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The classes of the JVM's own loaders that the transformer has seen. Those loaders can load a
 * class with no call of {@code defineClass}, so after a shortage of memory this tells which were
 * missed. The JVM clears every soft reference before it lets an allocation fail. Thread-safe.
 */
public final class SeenClasses {
  private static final long PERIOD_NANOS = 100_000_000;

  /** A class appears a little after the shortage that has kept it from the transformer. */
  private static final int LOOKS = 10;

  private static final ClassLoader APPLICATIONS = SeenClasses.class.getClassLoader();
  private static final Set<String> NAMES = ConcurrentHashMap.newKeySet();
  private static volatile SoftReference<Object> reserve = new SoftReference<>(new Object());

  private SeenClasses() {}

  public static void add(@Nullable ClassLoader loader, String internalName) {
    if (isBuiltIn(loader)) {
      NAMES.add(internalName.replace('/', '.'));
    }
  }

  /** It needs no memory. */
  static boolean lack(Class<?> type, String name) {
    return isBuiltIn(type.getClassLoader()) && !type.isArray() && !NAMES.contains(name);
  }

  private static boolean isBuiltIn(@Nullable ClassLoader loader) {
    return loader == null || loader == APPLICATIONS;
  }

  /** Returns a reference that the next shortage clears. */
  static Reference<?> reserve() {
    SoftReference<Object> current = reserve;
    if (current.get() == null) { // Using it keeps the JVM from clearing it for its age.
      current = new SoftReference<>(new Object());
      reserve = current;
    }
    return current;
  }

  public static boolean hasBootClassPath() {
    String path = JdkInternals.savedProperty("jdk.boot.class.path.append");
    return path != null && !path.isEmpty();
  }

  /** One class on the boot class path loads another with no Java code in between to check it. */
  public static void watchBootClassPath(Instrumentation instrumentation) {
    Reference<?> armed = reserve();
    int looksLeft = 0;
    while (true) {
      LockSupport.parkNanos(PERIOD_NANOS);
      Thread.interrupted();
      try {
        if (armed.get() == null) {
          looksLeft = LOOKS;
          armed = reserve();
        }
        if (looksLeft > 0) {
          haltIfAnyIsMissed(instrumentation.getInitiatedClasses(null));
          looksLeft--;
        }
      } catch (OutOfMemoryError stillShort) {
        looksLeft = LOOKS;
      }
    }
  }

  /** Classes that other agents have added to the boot loader are no resources of it. */
  private static void haltIfAnyIsMissed(Class<?>[] types) {
    for (Class<?> type : types) {
      if (!type.getModule().isNamed() && lack(type, type.getName())) {
        String name = type.getName().replace('.', '/');
        if (!Reach.isNeverWoven(name)
            && ClassLoader.getPlatformClassLoader().getResource(name + ".class") != null) {
          Definitions.haltForUnwovenClass();
        }
      }
    }
  }
}
