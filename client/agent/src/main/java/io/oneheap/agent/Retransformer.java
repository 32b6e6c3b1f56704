package io.oneheap.agent;

import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.SIPUSH;

import io.oneheap.HeapSetupException;
import io.oneheap.UnshareableException;
import io.oneheap.agent.application.NativeWeaver;
import io.oneheap.agent.classfile.UnweavableException;
import io.oneheap.agent.jdk.AtomicWeaver;
import io.oneheap.agent.jdk.Bridge;
import io.oneheap.agent.jdk.Definitions;
import io.oneheap.agent.jdk.DeserializationWeaver;
import io.oneheap.agent.jdk.EnumWeaver;
import io.oneheap.agent.jdk.FutureWeaver;
import io.oneheap.agent.jdk.InitialiserWeaver;
import io.oneheap.agent.jdk.JdkCallWeaver;
import io.oneheap.agent.jdk.JdkComparisonWeaver;
import io.oneheap.agent.jdk.JdkHooks;
import io.oneheap.agent.jdk.KeeperWeaver;
import io.oneheap.agent.jdk.LoaderWeaver;
import io.oneheap.agent.jdk.PeerWeaver;
import io.oneheap.agent.jdk.ReferenceWeaver;
import io.oneheap.agent.jdk.StateWeaver;
import io.oneheap.agent.jdk.TaskWeaver;
import io.oneheap.agent.jdk.UnparkWeaver;
import io.oneheap.node.host.Carriers;
import io.oneheap.node.host.VirtualSleep;
import io.oneheap.runtime.arrays.ArrayCalls;
import io.oneheap.runtime.atomics.AtomicHooks;
import io.oneheap.runtime.fields.Comparisons;
import io.oneheap.runtime.fields.DivertedCalls;
import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.sharing.ArrayMirror;
import io.oneheap.runtime.sharing.Identities;
import io.oneheap.runtime.sharing.SharedSorts;
import io.oneheap.runtime.sharing.Unwoven;
import io.oneheap.runtime.spi.Rewriter;
import io.oneheap.runtime.types.EnumHashes;
import java.io.IOException;
import java.io.InputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.ObjectStreamClass;
import java.lang.instrument.ClassDefinition;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Changes classes that are already loaded, chiefly the JDK's, when a node first needs that. It
 * stays registered, so that its changes outlive another agent's.
 */
final class Retransformer implements Rewriter, ClassFileTransformer {
  private final Instrumentation instrumentation;
  private final Map<Class<?>, Change> changes = new ConcurrentHashMap<>();

  // Guarded by this.
  private final Set<Class<?>> changed = new HashSet<>();
  private int sorts;

  /** The JVM ignores a transformer's exception, so it is kept here. */
  private volatile @Nullable Throwable failure;

  private interface Change {
    byte @Nullable [] apply(Class<?> type, byte[] classFile);
  }

  Retransformer(Instrumentation instrumentation) {
    this.instrumentation = instrumentation;
  }

  /** Registers the transformer, and weaves the classes that came before it. */
  synchronized void start(Transformer transformer) throws Throwable {
    JdkHooks.list();
    Comparisons.isSame(this, null); // Links it, since a class loader may compare.
    LoaderWeaver finder = new LoaderWeaver();
    finder.apply(ClassLoader.getSystemClassLoader(), Rewriter.class.getName()); // Links it.
    Bridge.FIND_CLASS.set(finder);
    Bridge.WEAVE_HIDDEN.set(new HiddenClasses(transformer));
    TaskWeaver.connect();
    FutureWeaver.connect();
    JdkComparisonWeaver.connectLibraries();
    Definitions.passMissedTo(type -> weaveMissed(type, transformer));
    instrumentation.addTransformer(transformer);
    instrumentation.setNativeMethodPrefix(transformer, NativeWeaver.PREFIX);
    List<Class<?>> early = transformer.findEarlyClasses();
    Bridge.ENUM_HASH.set(new EnumHashes(instrumentation.getAllLoadedClasses()));
    byte[] hashedByName =
        rewrite(classFileOf(Enum.class), node -> EnumWeaver.weave(methodOf(node, "hashCode")));
    // Redefining goes through that transformer, and spares every class a call of this one.
    List<ClassDefinition> definitions = new ArrayList<>();
    definitions.add(new ClassDefinition(Enum.class, hashedByName));
    ReferenceWeaver.connect();
    for (Class<?> type : ReferenceWeaver.CLASSES) {
      definitions.add(
          new ClassDefinition(type, rewrite(classFileOf(type), ReferenceWeaver::weave)));
    }
    definitions.add(definitionOf(ClassLoader.class));
    definitions.add(definitionOf(JdkInternals.DEFINER_OF_HIDDEN_CLASSES));
    for (Class<?> type : TaskWeaver.JDK_CLASSES) {
      definitions.add(definitionOf(type));
    }
    instrumentation.redefineClasses(definitions.toArray(new ClassDefinition[0]));
    if (Carriers.areFreedByAnyWait()) {
      watchUnparks();
    }
    if (!early.isEmpty()) {
      weaveEarly(early, transformer);
    }
  }

  private void watchUnparks() throws Throwable {
    Predicate<Thread> hasPermit = UnparkWeaver.connect();
    Class<?> type = LockSupport.class;
    byte[] woven = rewrite(classFileOf(type), node -> UnparkWeaver.weave(methodOf(node, "unpark")));
    instrumentation.redefineClasses(new ClassDefinition(type, JdkHooks.checked(type, woven)));
    VirtualSleep.enable(hasPermit);
  }

  private static ClassDefinition definitionOf(Class<?> type) throws IOException {
    return new ClassDefinition(type, classFileOf(type));
  }

  static byte[] classFileOf(Class<?> type) throws IOException {
    try (InputStream in = type.getResourceAsStream("/" + Type.getInternalName(type) + ".class")) {
      return in.readAllBytes();
    }
  }

  private void weaveEarly(List<Class<?>> early, Transformer transformer) {
    Set<String> running = new HashSet<>();
    Thread.getAllStackTraces().values().stream()
        .flatMap(Arrays::stream)
        .forEach(frame -> running.add(frame.getClassName()));
    try {
      changeEach(early, (type, classFile) -> transformer.transformEarly(type, classFile, running));
      running.clear();
    } catch (Throwable e) {
      throw new HeapSetupException(
          "The OneHeap agent cannot weave the classes that were loaded before it ("
              + e
              + "). List its -javaagent before the others.");
    }
  }

  /** It takes no lock, since its thread holds one of a class loader. */
  private void weaveMissed(Class<?> missed, Transformer transformer) {
    try {
      transformer.noteEarly(missed);
      retransform(
          List.of(missed),
          (type, classFile) -> transformer.transformEarly(type, classFile, Set.of()));
    } catch (Throwable e) {
      System.err.printf(
          "OneHeap ends this process: it cannot weave %s, whose writes would be lost (%s). A class loader"
              + " loaded it while serving the agent a class file. Load it earlier.%n",
          missed.getName(), e);
      Runtime.getRuntime().halt(1);
    }
  }

  @Override
  public synchronized void watchCalls() {
    try {
      connectBridge();
      change(
          List.of(Class.forName(JdkCallWeaver.PIPELINE)),
          classFile -> rewrite(classFile, JdkCallWeaver::weaveStreams));
      change(
          JdkCallWeaver.connectGatherers(),
          classFile -> rewrite(classFile, JdkCallWeaver::weaveGatherer));
      change(
          FutureWeaver.streamClosers(), classFile -> rewrite(classFile, FutureWeaver::weaveCloser));
      change(JdkCallWeaver.PRINTERS, classFile -> rewrite(classFile, JdkCallWeaver::weavePrinter));
      change(
          JdkCallWeaver.connectWalks(), classFile -> rewrite(classFile, JdkCallWeaver::weaveWalks));
      watchComparisons();
    } catch (Throwable e) {
      throw JdkHooks.refusal(e);
    }
  }

  /** They are redefined, so that any other change to one comes on top of this one. */
  private void watchComparisons() throws Throwable {
    if (changed.add(IdentityHashMap.class)) {
      JdkComparisonWeaver.connect();
      List<ClassDefinition> definitions = new ArrayList<>();
      for (Class<?> type : JdkComparisonWeaver.classes()) {
        byte[] woven = rewrite(classFileOf(type), JdkComparisonWeaver::weave);
        definitions.add(new ClassDefinition(type, woven));
      }
      instrumentation.redefineClasses(definitions.toArray(new ClassDefinition[0]));
    }
  }

  @Override
  public List<Class<?>> loadedClasses() {
    Class<?>[] all = instrumentation.getAllLoadedClasses();
    return List.of(all);
  }

  @Override
  public synchronized void watchReflection() {
    try {
      connectBridge();
      change(
          InitialiserWeaver.classes(), classFile -> rewrite(classFile, InitialiserWeaver::weave));
    } catch (Throwable e) {
      throw new UnshareableException(
          "The agent cannot rewrite reflection on Java %s (%s). Use Java 17, 21 or 25."
              .formatted(Runtime.version(), e));
    }
  }

  @Override
  public synchronized void divert(Class<?> atomic) {
    try {
      connectBridge();
      change(List.of(atomic), classFile -> rewrite(classFile, AtomicWeaver::weave));
      awaitOldCalls(atomic);
    } catch (Throwable e) {
      throw cannot(atomic, e, "Use a volatile field, or a plain one under synchronized");
    }
  }

  @Override
  public synchronized void divertState(List<Class<?>> classes, boolean onlyWriters) {
    for (Class<?> type : classes) {
      try {
        if (!changed.contains(type)) {
          connectBridge();
          StateWeaver.connect();
          change(
              List.of(type),
              classFile -> rewrite(classFile, node -> StateWeaver.weave(node, onlyWriters)));
          awaitOldCalls(type);
        }
      } catch (Throwable e) {
        throw cannot(type, e, "Keep its data in a class of your own");
      }
    }
  }

  @Override
  public synchronized void watchPeers(Class<?> collection) {
    try {
      PeerWeaver.connect();
      change(PeerWeaver.classesFor(collection), classFile -> rewrite(classFile, PeerWeaver::weave));
    } catch (Throwable e) {
      throw cannot(collection, e, "Use a TreeMap or a TreeSet");
    }
  }

  @Override
  public synchronized void watchArrays(Class<?> arrayType, int sort) {
    int mask = sorts | 1 << sort;
    if (mask == sorts) {
      return;
    }
    try {
      connectBridge();
      List<Class<?>> keepers = new ArrayList<>();
      for (String name : KeeperWeaver.keepersOf(arrayType)) {
        keepers.add(Class.forName(name.replace('/', '.')));
      }
      change(keepers, classFile -> rewrite(classFile, KeeperWeaver::weave));
      Class<?> constant = Class.forName(SharedSorts.class.getName());
      changed.remove(constant);
      change(List.of(constant), classFile -> rewrite(classFile, node -> setMask(node, mask)));
      sorts = mask;
    } catch (Throwable e) {
      throw cannot(arrayType, e, "Use a List");
    }
  }

  private static void setMask(ClassNode node, int mask) {
    for (MethodNode method : node.methods) {
      for (AbstractInsnNode instruction : method.instructions.toArray()) {
        if (method.name.equals("mask") && instruction.getOpcode() == ICONST_0) {
          method.instructions.set(instruction, new IntInsnNode(SIPUSH, mask));
        }
      }
    }
  }

  private static UnshareableException cannot(Class<?> type, Throwable cause, String remedy) {
    return new UnshareableException(
        "The agent cannot rewrite the JDK for a shared %s on Java %s (%s). %s."
            .formatted(type.getTypeName(), Runtime.version(), cause, remedy));
  }

  /**
   * A call that began before the rewriting runs on in the old code, which would not notice that its
   * atomic is shared. Such methods are short and never block, but a function of theirs may.
   */
  private static void awaitOldCalls(Class<?> atomic) {
    boolean isInterrupted = false;
    for (Thread thread : JdkInternals.allThreads()) {
      while (isInside(thread, atomic)) {
        try {
          Thread.sleep(1);
        } catch (InterruptedException e) {
          isInterrupted = true;
        }
      }
    }
    if (isInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private static boolean isInside(Thread thread, Class<?> atomic) {
    return thread.getState() != Thread.State.WAITING
        && thread.getState() != Thread.State.TIMED_WAITING
        && Arrays.stream(thread.getStackTrace())
            .takeWhile(frame -> "java.base".equals(frame.getModuleName()))
            .takeWhile(frame -> !AtomicWeaver.takesFunction(frame.getMethodName()))
            .anyMatch(frame -> frame.getClassName().equals(atomic.getName()));
  }

  private void connectBridge() throws Throwable {
    if (changed.contains(ObjectOutputStream.class)) {
      return;
    }
    Predicate<Object> diverts = AtomicHooks::diverts;
    Function<@Nullable Object, @Nullable Object> readable = ArrayMirror::readable;
    BiConsumer<@Nullable Object, String> refuse = Unwoven::refuseArray;
    Function<@Nullable Object, @Nullable Object> realFields =
        object ->
            object == null ? null : DivertedCalls.readable(AtomicHooks.forSerialization(object));
    Function<Object[], @Nullable Object> list =
        array -> Identities.findArray(array) == null ? null : ArrayCalls.viewOf(array);
    // Loading a class may itself use an atomic or a keeper. So all that they ask is linked first.
    for (Object unshared : List.of(this, new byte[0])) {
      refuse.accept(unshared, "");
      if (diverts.test(unshared)
          || readable.apply(unshared) != unshared
          || realFields.apply(unshared) != unshared
          || list.apply(new Object[0]) != null) {
        throw new IllegalStateException("A new object is never shared");
      }
    }
    Bridge.DIVERTS.set(diverts);
    Bridge.CALL.set((Function<@Nullable Object[], @Nullable Object>) AtomicHooks::call);
    Bridge.WITH_REAL_FIELDS.set(realFields);
    Bridge.LIST_OF_SHARED_ARRAY.set(list);
    Bridge.ARRAY_TO_READ.set(readable);
    Bridge.REFUSE.set(refuse);
    JdkCallWeaver.connect();
    DeserializationWeaver.connect();
    InitialiserWeaver.connect();
    change(
        List.of(ObjectInputStream.class),
        classFile ->
            rewrite(
                classFile, node -> DeserializationWeaver.weaveArrays(methodOf(node, "readArray"))));
    change(
        List.of(ObjectStreamClass.class),
        classFile ->
            rewrite(
                classFile,
                node -> {
                  DeserializationWeaver.weave(
                      methodOf(node, "setPrimFieldValues"), Bridge.PRIMITIVES_SET);
                  DeserializationWeaver.weave(
                      methodOf(node, "setObjFieldValues"), Bridge.REFERENCES_SET);
                  InitialiserWeaver.weave(node);
                }));
    change(
        List.of(ObjectOutputStream.class),
        classFile ->
            rewrite(
                classFile,
                node -> {
                  AtomicWeaver.weaveSerialization(methodOf(node, "writeSerialData"));
                  KeeperWeaver.weaveSerialization(methodOf(node, "writeArray"));
                  JdkCallWeaver.weaveSerialization(node);
                }));
  }

  static MethodNode methodOf(ClassNode node, String name) {
    return node.methods.stream()
        .filter(method -> method.name.equals(name))
        .findFirst()
        .orElseThrow(() -> new UnweavableException(node.name + " lacks the method " + name));
  }

  static byte[] rewrite(byte[] classFile, Consumer<ClassNode> change) {
    ClassNode node = new ClassNode();
    new ClassReader(classFile).accept(node, ClassReader.SKIP_FRAMES);
    change.accept(node);
    // Unlike an application's, these frames may be computed: that loads only classes of the JDK.
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_FRAMES);
    node.accept(writer);
    return writer.toByteArray();
  }

  private void change(List<Class<?>> types, UnaryOperator<byte[]> change) throws Throwable {
    changeEach(types, (type, classFile) -> change.apply(classFile));
  }

  private void changeEach(List<Class<?>> types, Change change) throws Throwable {
    if (!changed.containsAll(types)) {
      retransform(types, change);
      changed.addAll(types);
    }
  }

  private void retransform(List<Class<?>> types, Change change) throws Throwable {
    synchronized (changes) {
      if (changes.isEmpty()) {
        instrumentation.addTransformer(this, true);
      }
      for (Class<?> type : types) {
        changes.put(type, change);
      }
    }
    failure = null;
    try {
      instrumentation.retransformClasses(types.toArray(new Class<?>[0]));
    } catch (ClassFormatError e) {
      throw Objects.requireNonNullElse(failure, e);
    }
  }

  @Override
  public byte @Nullable [] transform(
      @Nullable ClassLoader loader,
      @Nullable String name,
      @Nullable Class<?> redefined,
      @Nullable ProtectionDomain domain,
      byte[] classFile) {
    Change change = redefined == null ? null : changes.get(redefined);
    try {
      if (redefined == null || change == null) {
        return null;
      }
      byte[] woven = change.apply(redefined, classFile);
      return woven == null ? null : JdkHooks.checked(redefined, woven);
    } catch (RuntimeException | Error e) {
      failure = e;
      return Transformer.REFUSAL; // Or another agent's retransformation would drop the hooks.
    }
  }
}
