package io.oneheap.agent.jdk;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.F_NEW;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.SWAP;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Reach;
import io.oneheap.node.host.StackRoom;
import java.lang.ref.Reference;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * The classes that one thread is defining. When the JVM has no stack or memory to call a
 * transformer, it loads the class unwoven. So each call that can load one checks for stack before,
 * and afterwards that the transformer has answered.
 */
public final class Definitions {
  private static final ThreadLocal<Definitions> CURRENT = ThreadLocal.withInitial(Definitions::new);

  private static final String LOADER = "java/lang/ClassLoader";
  private static final byte[] UNWOVEN =
      ("OneHeap ends this process: memory ran out as a class loaded, so the class is not woven and"
              + " its writes would be lost. Raise -Xmx, and restart.\n")
          .getBytes(US_ASCII);

  private static volatile @Nullable Consumer<Class<?>> lateWeaver;

  private static final class Definition {
    final @Nullable Definition outer;
    boolean awaitsTransformer;
    @Nullable Error failure;

    /** For a class that may have been loaded before: its name, and what a shortage clears. */
    @Nullable String sought;

    @Nullable Reference<?> reserve;

    Definition(@Nullable Definition outer, boolean awaitsTransformer) {
      this.outer = outer;
      this.awaitsTransformer = awaitsTransformer;
    }

    boolean hasMissed(Class<?> type) {
      return awaitsTransformer
          && !type.isHidden()
          && (reserve == null
              || (reserve.refersTo(null) && SeenClasses.lack(type, requireNonNull(sought))));
    }
  }

  private @Nullable Definition innermost;

  /** The JVM calls no transformer for a class that the transformer itself loads. */
  private boolean transforming;

  /** Those of such classes that are yet to be woven. A loader's code may need them. */
  private final Queue<Class<?>> missed = new ArrayDeque<>(0);

  private Definitions() {}

  /** Sets what weaves a loaded class, before any transformer runs. */
  public static void passMissedTo(Consumer<Class<?>> weaver) {
    lateWeaver = weaver;
  }

  /** Links the hooks first, since they cannot load classes of their own later. */
  public static void connect() throws ReflectiveOperationException {
    begin("Sample");
    current().endTransform(null);
    end(Object.class);
    beginSearch("Sample");
    end(Object.class);
    SeenClasses.lack(Object.class, "Sample");
    Bridge.FINDING.set((Consumer<@Nullable String>) Definitions::beginSearch);
    Bridge.DEFINING.set((Consumer<@Nullable String>) Definitions::begin);
    Bridge.DEFINED.set((Consumer<@Nullable Object>) Definitions::end);
  }

  public static Definitions current() {
    return CURRENT.get();
  }

  /** Returns whether the class of this binary name goes to the weaver, which then has room. */
  public static boolean requireRoomFor(@Nullable String name) {
    if ((name != null && Reach.isNeverWoven(name.replace('.', '/'))) || current().transforming) {
      return false;
    }
    StackRoom.forWeaving();
    return true;
  }

  public void beginTransform() {
    transforming = true;
  }

  /** Notes that the class is woven, or refused. The definition will throw {@code failure}. */
  public void endTransform(@Nullable Error failure) {
    transforming = false;
    if (innermost != null) {
      innermost.awaitsTransformer = false;
      innermost.failure = failure;
    }
  }

  private static void begin(@Nullable String name) {
    Definitions thread = current();
    thread.innermost = new Definition(thread.innermost, requireRoomFor(name));
  }

  /** The JVM loads a class from an archive or the boot class path when it is merely sought. */
  private static void beginSearch(@Nullable String name) {
    Definitions thread = current();
    Definition search = new Definition(thread.innermost, name != null && requireRoomFor(name));
    search.sought = name;
    search.reserve = SeenClasses.reserve();
    thread.innermost = search;
  }

  /** Takes the class, what its definition threw, or null if none was found. */
  private static void end(@Nullable Object outcome) {
    Definitions thread = current();
    Definition definition = requireNonNull(thread.innermost);
    thread.innermost = definition.outer;
    if (outcome instanceof ClassFormatError && definition.failure != null) {
      throw definition.failure; // Unlike a ClassFormatError, this lets a later use load the class.
    } else if (outcome instanceof Class<?> type && definition.hasMissed(type)) {
      haltForUnwovenClass();
    } else if (!thread.transforming) {
      thread.weaveMissed();
    } else if (outcome instanceof Class<?> type
        && definition.sought == null
        && !type.isHidden()
        && !Reach.isNeverWoven(type.getName().replace('.', '/'))) {
      thread.missed.add(type);
    }
  }

  private void weaveMissed() {
    for (Class<?> type = missed.poll(); type != null; type = missed.poll()) {
      transforming = true;
      requireNonNull(lateWeaver).accept(type);
      transforming = false;
    }
  }

  /** A class cannot be unloaded, and other threads can use it. */
  static void haltForUnwovenClass() {
    if (!isExiting()) {
      try {
        System.err.write(UNWOVEN, 0, UNWOVEN.length);
      } finally {
        Runtime.getRuntime().halt(1);
      }
    }
  }

  /** In its last moments the JVM calls no transformer, though daemon threads still run. */
  private static boolean isExiting() {
    try {
      Runtime.getRuntime().removeShutdownHook(Thread.currentThread());
      return false;
    } catch (IllegalStateException | OutOfMemoryError e) {
      return e instanceof IllegalStateException;
    }
  }

  /**
   * Puts the hooks around each native call with which a class of the JDK defines or seeks a class.
   */
  public static byte[] weave(byte[] classFile) {
    ClassNode loader = new ClassNode();
    new ClassReader(classFile).accept(loader, ClassReader.EXPAND_FRAMES);
    for (MethodNode method : loader.methods) {
      for (AbstractInsnNode instruction : method.instructions.toArray()) {
        if (instruction instanceof MethodInsnNode call && call.owner.equals(LOADER)) {
          switch (call.name) {
            case "defineClass0", "defineClass1", "defineClass2" ->
                surround(method, call, pass(nameIn(method), Bridge.DEFINING));
            case "findLoadedClass0", "findBootstrapClass" ->
                surround(method, call, pass(new InsnNode(DUP), Bridge.FINDING));
            default -> {}
          }
        }
      }
    }
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    loader.accept(writer);
    return writer.toByteArray();
  }

  /** Each method that defines a class has its name as the first string, after only references. */
  private static VarInsnNode nameIn(MethodNode method) {
    int place = List.of(Type.getArgumentTypes(method.desc)).indexOf(Type.getType(String.class));
    return new VarInsnNode(ALOAD, 1 + place);
  }

  private static void surround(MethodNode method, MethodInsnNode call, InsnList begin) {
    LabelNode start = new LabelNode();
    LabelNode end = new LabelNode();
    LabelNode handler = new LabelNode();
    InsnList code = method.instructions;
    code.insertBefore(call, begin);
    code.insertBefore(call, start);
    code.insert(call, end);
    code.insert(end, pass(new InsnNode(DUP), Bridge.DEFINED));
    code.add(handler);
    code.add(new FrameNode(F_NEW, 0, new Object[0], 1, new Object[] {"java/lang/Throwable"}));
    code.add(pass(new InsnNode(DUP), Bridge.DEFINED));
    code.add(new InsnNode(ATHROW));
    method.tryCatchBlocks.add(0, new TryCatchBlockNode(start, end, handler, null));
  }

  private static InsnList pass(AbstractInsnNode argument, Bridge hook) {
    return Code.listOf(
        argument,
        hook.load(),
        new InsnNode(SWAP),
        new MethodInsnNode(
            INVOKEINTERFACE, "java/util/function/Consumer", "accept", "(Ljava/lang/Object;)V"));
  }
}
