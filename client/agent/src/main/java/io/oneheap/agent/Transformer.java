package io.oneheap.agent;

import io.oneheap.HeapSetupException;
import io.oneheap.agent.classfile.Reach;
import io.oneheap.agent.classfile.UnweavableException;
import io.oneheap.agent.jdk.Definitions;
import io.oneheap.agent.jdk.JdkComparisonWeaver;
import io.oneheap.agent.jdk.JdkHooks;
import io.oneheap.agent.jdk.LoaderWeaver;
import io.oneheap.agent.jdk.SeenClasses;
import io.oneheap.agent.jdk.TaskWeaver;
import io.oneheap.agent.library.BeansWeaver;
import io.oneheap.agent.library.ProxyWeaver;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.JdkInternals;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Type;

/** Hands each class of the application to the weaver as it loads. */
final class Transformer implements ClassFileTransformer {
  private static final Module RUNTIME = Installation.class.getModule();

  /**
   * The JVM ignores a transformer's exception and loads the class as it was, free to touch the dead
   * fields of shared objects. A class file that it rejects is the only way to refuse.
   */
  static final byte[] REFUSAL = new byte[Long.BYTES];

  private final Installation installation;
  private final Instrumentation instrumentation;
  private final Weaver weaver;
  private final Set<Class<?>> early = ConcurrentHashMap.newKeySet();

  /** The classes that came through here, until the early ones have been told from them. */
  private volatile @Nullable Set<String> seen = ConcurrentHashMap.newKeySet();

  Transformer(Installation installation, Instrumentation instrumentation, Weaver weaver) {
    this.installation = installation;
    this.instrumentation = instrumentation;
    this.weaver = weaver;
    // What sends the agent's own classes away is linked now. Once one of those were loading, that
    // would be a circularity, which the JVM remembers.
    if (!Reach.isNeverWoven(Type.getInternalName(Transformer.class))) {
      throw new IllegalStateException("The agent must not weave itself");
    }
  }

  @Override
  public byte @Nullable [] transform(
      Module module,
      @Nullable ClassLoader loader,
      @Nullable String given,
      @Nullable Class<?> redefined,
      @Nullable ProtectionDomain domain,
      byte[] classFile) {
    if (given != null && Reach.isNeverWoven(given) && !reflectsForBeans(given)) {
      return transformReserved(module, given, redefined, classFile);
    } else if (redefined != null && early.contains(redefined)) {
      return null; // The retransformer comes next, and weaves it.
    }
    Definitions definitions = Definitions.current();
    definitions.beginTransform();
    try {
      if (redefined != null && given != null && installation.packages().contain(given)) {
        installation.noteRedefined(given, classFile);
      }
      byte[] woven = weave(module, loader, given, classFile);
      definitions.endTransform(null);
      return woven;
    } catch (Error e) {
      definitions.endTransform(e);
      return REFUSAL;
    }
  }

  /** Of the JDK's classes and OneHeap's own, only a few change. */
  private static byte @Nullable [] transformReserved(
      Module module, String name, @Nullable Class<?> redefined, byte[] classFile) {
    boolean isLibrary = isStandardLibrary(module);
    if (!isLibrary && redefined == null && !name.startsWith(ProxyWeaver.PREFIX)) {
      return null;
    }
    try {
      if (isLibrary) {
        return JdkComparisonWeaver.weaveLibrary(classFile);
      } else if (redefined == null) {
        return ProxyWeaver.weave(classFile);
      }
      byte[] woven = weaveJdk(redefined, classFile);
      return woven == null ? null : JdkHooks.checked(redefined, woven);
    } catch (RuntimeException | Error e) {
      return refuse(name, e);
    }
  }

  /** The agent itself runs on the two modules that are left out. */
  private static boolean isStandardLibrary(Module module) {
    String name = module.getName();
    return name != null
        && name.startsWith("java.")
        && !name.equals("java.base")
        && !name.equals("java.instrument");
  }

  /** Says why, and returns a class file that the JVM rejects. */
  private static byte[] refuse(@Nullable String name, Throwable cause) {
    System.err.printf(
        "OneHeap cannot weave %s, so loading it fails with a ClassFormatError: %s%n",
        String.valueOf(name).replace('/', '.'), cause);
    return REFUSAL;
  }

  private byte @Nullable [] weave(
      Module module, @Nullable ClassLoader loader, @Nullable String given, byte[] classFile) {
    String name = given;
    try {
      name = given != null ? given : new ClassReader(classFile).getClassName();
      SeenClasses.add(loader, name);
      Set<String> names = seen;
      if (names != null) {
        names.add(name);
      }
      if (loader != null && installation.packages().contain(name)) {
        installation.addLoader(loader);
        openToRuntime(module, name);
        if (isDynamicProxy(name, classFile)) {
          return null; // Serialization makes one again from its interfaces, so it must gain none.
        }
      }
      if (TaskWeaver.LIBRARY_CLASSES.contains(name)) {
        byte[] hooked = TaskWeaver.weave(classFile);
        return Objects.requireNonNullElse(weaver.weave(loader, name, hooked), hooked);
      }
      return reflectsForBeans(name)
          ? BeansWeaver.weave(classFile)
          : weaver.weave(loader, name, classFile);
    } catch (RuntimeException | LinkageError e) {
      return refuse(name, e);
    }
  }

  private static boolean isDynamicProxy(String name, byte[] classFile) {
    return name.contains("$Proxy")
        && "java/lang/reflect/Proxy".equals(new ClassReader(classFile).getSuperName());
  }

  /** The first test keeps this from loading a class while that very class loads. */
  private static boolean reflectsForBeans(String name) {
    return (name.contains("/beans/") || name.startsWith("jdk/dynalink/"))
        && BeansWeaver.CLASSES.contains(name);
  }

  private static byte @Nullable [] weaveJdk(Class<?> redefined, byte[] classFile) {
    if (redefined == ClassLoader.class) {
      return Definitions.weave(LoaderWeaver.weave(classFile));
    } else if (TaskWeaver.JDK_CLASSES.contains(redefined)) {
      return TaskWeaver.weave(classFile);
    }
    return redefined == JdkInternals.DEFINER_OF_HIDDEN_CLASSES
        ? Definitions.weave(HiddenClasses.weaveDefiner(classFile))
        : null;
  }

  /** Returns the classes that were loaded before this transformer was registered. Called once. */
  List<Class<?>> findEarlyClasses() {
    Set<String> woven = Objects.requireNonNull(seen);
    for (Class<?> type : instrumentation.getAllLoadedClasses()) {
      String name = Type.getInternalName(type);
      if (type.isHidden() && !type.isSynthetic() && installation.packages().contain(type)) {
        throw new HeapSetupException(
            "The OneHeap agent cannot weave the hidden class %s, which was defined before it started. List its -javaagent before the others."
                .formatted(type.getName()));
      } else if (!Reach.isNeverWoven(name)
          && instrumentation.isModifiableClass(type)
          && !woven.contains(name)) {
        noteEarly(type);
      }
    }
    seen = null;
    return List.copyOf(early);
  }

  /** Notes a class that was loaded with no call of this transformer. */
  void noteEarly(Class<?> type) {
    early.add(type);
    SeenClasses.add(type.getClassLoader(), Type.getInternalName(type));
    weaver.noteEarly(Type.getInternalName(type));
  }

  /** Weaves an early class. It throws if a thread would go on using fields in the old code. */
  byte @Nullable [] transformEarly(Class<?> type, byte[] classFile, Set<String> running) {
    String name = Type.getInternalName(type);
    if (running.contains(type.getName())
        && Reach.of(installation.packages(), name, classFile).includes(Reach.CODE)) {
      throw new UnweavableException("a thread is already running " + type.getName());
    }
    return weaver.weaveEarly(type.getClassLoader(), name, classFile);
  }

  byte[] transformHidden(Class<?> host, byte[] classFile) {
    byte[] woven;
    try {
      woven = weaver.weaveHidden(host, classFile);
    } catch (RuntimeException e) {
      throw new ClassFormatError(
          "OneHeap cannot weave a hidden class of " + host.getName() + ": " + e);
    }
    if (woven != null && !host.getModule().canRead(RUNTIME)) {
      instrumentation.redefineModule(
          host.getModule(), Set.of(RUNTIME), Map.of(), Map.of(), Set.of(), Map.of());
    }
    return woven != null ? woven : classFile;
  }

  private void openToRuntime(Module module, String className) {
    String name = className.substring(0, className.lastIndexOf('/')).replace('/', '.');
    if (!module.isOpen(name, RUNTIME)) {
      instrumentation.redefineModule(
          module, Set.of(RUNTIME), Map.of(), Map.of(name, Set.of(RUNTIME)), Set.of(), Map.of());
    }
  }
}
