package io.oneheap.agent;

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
import io.oneheap.node.threads.StackRoom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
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
 * transformer, it loads the class unwoven. So {@code ClassLoader.defineClass} checks for stack
 * before, and afterwards that the transformer has answered.
 */
final class Definitions {
  private static final ThreadLocal<Definitions> CURRENT = ThreadLocal.withInitial(Definitions::new);

  private static final byte[] UNWOVEN =
      ("OneHeap ends this process: memory ran out as a class loaded, so the class is not woven and"
              + " its writes would be lost. Raise -Xmx, and restart.\n")
          .getBytes(US_ASCII);

  private static final class Definition {
    final @Nullable Definition outer;
    boolean awaitsTransformer;
    @Nullable Error failure;

    Definition(@Nullable Definition outer, boolean awaitsTransformer) {
      this.outer = outer;
      this.awaitsTransformer = awaitsTransformer;
    }
  }

  private @Nullable Definition innermost;

  /** The JVM calls no transformer for a class that the transformer itself loads. */
  private boolean transforming;

  private Definitions() {}

  /** Links the hooks first, since they cannot load classes of their own later. */
  static void connect() throws ReflectiveOperationException {
    begin("Sample");
    current().endTransform(null);
    end(Object.class);
    Bridge.DEFINING.set((Consumer<@Nullable String>) Definitions::begin);
    Bridge.DEFINED.set((Consumer<Object>) Definitions::end);
  }

  static Definitions current() {
    return CURRENT.get();
  }

  /** Returns whether the class of this binary name goes to the weaver, which then has room. */
  static boolean requireRoomFor(@Nullable String name) {
    if ((name != null && Reach.isNeverWoven(name.replace('.', '/'))) || current().transforming) {
      return false;
    }
    StackRoom.forWeaving();
    return true;
  }

  void beginTransform() {
    transforming = true;
  }

  /** Notes that the class is woven, or refused. The definition will throw {@code failure}. */
  void endTransform(@Nullable Error failure) {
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

  /** Takes the new class, or what its definition threw. */
  private static void end(Object outcome) {
    Definitions thread = current();
    Definition definition = requireNonNull(thread.innermost);
    thread.innermost = definition.outer;
    if (outcome instanceof ClassFormatError && definition.failure != null) {
      throw definition.failure; // Unlike a ClassFormatError, this lets a later use load the class.
    } else if (outcome instanceof Class && definition.awaitsTransformer && !isExiting()) {
      try {
        System.err.write(UNWOVEN, 0, UNWOVEN.length);
      } finally {
        Runtime.getRuntime().halt(1); // A class cannot be unloaded, and other threads can use it.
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

  /** Puts the hooks around each native call with which {@link ClassLoader} defines a class. */
  static byte[] weave(byte[] classFile) {
    ClassNode loader = new ClassNode();
    new ClassReader(classFile).accept(loader, ClassReader.EXPAND_FRAMES);
    for (MethodNode method : loader.methods) {
      for (AbstractInsnNode instruction : method.instructions.toArray()) {
        if (instruction instanceof MethodInsnNode call
            && (call.name.equals("defineClass1") || call.name.equals("defineClass2"))) {
          surround(method, call);
        }
      }
    }
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    loader.accept(writer);
    return writer.toByteArray();
  }

  private static void surround(MethodNode method, MethodInsnNode call) {
    LabelNode start = new LabelNode();
    LabelNode end = new LabelNode();
    LabelNode handler = new LabelNode();
    InsnList code = method.instructions;
    code.insertBefore(call, pass(new VarInsnNode(ALOAD, 1), Bridge.DEFINING));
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
