package io.oneheap.agent;

import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.SIPUSH;

import io.oneheap.UnshareableException;
import io.oneheap.runtime.Rewriter;
import io.oneheap.runtime.Showing;
import io.oneheap.runtime.Unwoven;
import io.oneheap.runtime.atomics.Diversion;
import java.io.InputStream;
import java.io.ObjectOutputStream;
import java.lang.instrument.ClassDefinition;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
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
  private final Map<Class<?>, UnaryOperator<byte[]>> changes = new ConcurrentHashMap<>();

  // Guarded by this.
  private final Set<Class<?>> changed = new HashSet<>();
  private int sorts;

  /** The JVM ignores a transformer's exception, so it is kept here. */
  private volatile @Nullable Throwable failure;

  Retransformer(Instrumentation instrumentation) {
    this.instrumentation = instrumentation;
  }

  /** Registers the transformer, and weaves the class loaders that came before it. */
  synchronized void start(Transformer transformer) throws Throwable {
    LoaderWeaver finder = new LoaderWeaver();
    finder.apply(ClassLoader.getSystemClassLoader(), Rewriter.class.getName()); // Links it.
    Bridge.FIND_CLASS.set(finder);
    instrumentation.addTransformer(transformer);
    // Redefining goes through that transformer, and spares every class a call of this one.
    try (InputStream in = ClassLoader.class.getResourceAsStream("ClassLoader.class")) {
      instrumentation.redefineClasses(new ClassDefinition(ClassLoader.class, in.readAllBytes()));
    }
    List<Class<?>> loaders = new ArrayList<>();
    for (Class<?> type : instrumentation.getAllLoadedClasses()) {
      if (ClassLoader.class.isAssignableFrom(type) && !type.getModule().isNamed()) {
        loaders.add(type);
      }
    }
    change(loaders, LoaderWeaver::weave);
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
      Class<?> constant = Class.forName(Rewriter.class.getPackageName() + ".SharedSorts");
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
  private static void awaitOldCalls(Class<?> atomic) throws InterruptedException {
    Set<Thread> inside = threadsInside(atomic);
    while (!inside.isEmpty()) {
      Thread.sleep(1);
      inside.retainAll(threadsInside(atomic));
    }
  }

  private static Set<Thread> threadsInside(Class<?> atomic) {
    Set<Thread> inside = new HashSet<>();
    Thread.getAllStackTraces()
        .forEach(
            (thread, frames) -> {
              if (Arrays.stream(frames)
                  .takeWhile(frame -> "java.base".equals(frame.getModuleName()))
                  .takeWhile(frame -> !AtomicWeaver.takesFunction(frame.getMethodName()))
                  .anyMatch(frame -> frame.getClassName().equals(atomic.getName()))) {
                inside.add(thread);
              }
            });
    return inside;
  }

  private void connectBridge() throws Throwable {
    if (changed.contains(ObjectOutputStream.class)) {
      return;
    }
    Predicate<Object> diverts = Diversion::diverts;
    Function<@Nullable Object, @Nullable Object> readable = Showing::readable;
    BiConsumer<@Nullable Object, String> refuse = Unwoven::refuseArray;
    // Loading a class may itself use an atomic or a keeper. So all that they ask is linked first.
    for (Object unshared : List.of(this, new byte[0])) {
      refuse.accept(unshared, "");
      if (diverts.test(unshared) || readable.apply(unshared) != unshared) {
        throw new IllegalStateException("A new object is never shared");
      }
    }
    Bridge.DIVERTS.set(diverts);
    Bridge.CALL.set((Function<@Nullable Object[], @Nullable Object>) Diversion::call);
    Bridge.FOR_SERIALIZATION.set((Function<Object, Object>) Diversion::forSerialization);
    Bridge.ARRAY_TO_READ.set(readable);
    Bridge.REFUSE.set(refuse);
    change(
        List.of(ObjectOutputStream.class),
        classFile ->
            rewrite(
                classFile,
                node -> {
                  AtomicWeaver.weaveSerialization(methodOf(node, "writeSerialData"));
                  KeeperWeaver.weaveSerialization(methodOf(node, "writeArray"));
                }));
  }

  private static MethodNode methodOf(ClassNode node, String name) {
    return node.methods.stream()
        .filter(method -> method.name.equals(name))
        .findFirst()
        .orElseThrow(() -> new UnweavableException(node.name + " lacks the method " + name));
  }

  private static byte[] rewrite(byte[] classFile, Consumer<ClassNode> change) {
    ClassNode node = new ClassNode();
    new ClassReader(classFile).accept(node, ClassReader.SKIP_FRAMES);
    change.accept(node);
    // Unlike an application's, these frames may be computed: that loads only classes of the JDK.
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_FRAMES);
    node.accept(writer);
    return writer.toByteArray();
  }

  private void change(List<Class<?>> types, UnaryOperator<byte[]> change) throws Throwable {
    if (changed.containsAll(types)) {
      return;
    }
    if (changes.isEmpty()) {
      instrumentation.addTransformer(this, true);
    }
    for (Class<?> type : types) {
      changes.put(type, change);
    }
    failure = null;
    instrumentation.retransformClasses(types.toArray(new Class<?>[0]));
    Throwable thrown = failure;
    if (thrown != null) {
      throw thrown;
    }
    changed.addAll(types);
  }

  @Override
  public byte @Nullable [] transform(
      @Nullable ClassLoader loader,
      @Nullable String name,
      @Nullable Class<?> redefined,
      @Nullable ProtectionDomain domain,
      byte[] classFile) {
    UnaryOperator<byte[]> change = redefined == null ? null : changes.get(redefined);
    try {
      return change == null ? null : change.apply(classFile);
    } catch (RuntimeException | Error e) {
      failure = e;
      return null;
    }
  }
}
