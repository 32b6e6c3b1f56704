package io.oneheap.node.host;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ICONST_1;
import static org.objectweb.asm.Opcodes.IDIV;
import static org.objectweb.asm.Opcodes.ILOAD;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.NOP;
import static org.objectweb.asm.Opcodes.RETURN;
import static org.objectweb.asm.Opcodes.V17;

import io.oneheap.protocol.OutOfLine;
import java.lang.invoke.MethodHandles;
import java.util.function.IntUnaryOperator;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Type;

/**
 * Makes a {@link StackOverflowError} strike before work that must not stop half-way, instead of
 * within it. Each size covers the smaller checks that its work makes a few frames further down. Not
 * for programs.
 *
 * <p>A check calls a method that declares thousands of local variables and uses none. Compiled, it
 * has a tiny frame, but the JVM must be able to fall back to the interpreter's large one. So it
 * touches each page that this would need, which takes a few nanoseconds.
 */
@SuppressWarnings("ReturnValueIgnored") // A check is called for its frame.
@OutOfLine(false)
public final class StackRoom {
  /** The JIT inlines no method this long. Inlined, a check would move to its caller's start. */
  private static final int PADDING = 400;

  // In KiB. Compiled code counts whole pages.
  private static final IntUnaryOperator STEP = check(8);
  private static final IntUnaryOperator CORE = check(20);
  private static final IntUnaryOperator WRITE = check(24);
  private static final IntUnaryOperator LOCK = check(28);
  private static final IntUnaryOperator OPERATION = check(36);
  private static final IntUnaryOperator WEAVING = check(48);

  private StackRoom() {}

  /** For a few plain calls. */
  public static void forStep() {
    STEP.applyAsInt(1);
  }

  /** For a call of the core, which may have to load and link classes. */
  public static void forCore() {
    CORE.applyAsInt(1);
  }

  /** For one write to a collection, and for failing the section if the next does not fit. */
  public static void forWrite() {
    WRITE.applyAsInt(1);
  }

  /** For taking a lock or opening a snapshot, and for ending it from the same method. */
  public static void forLock() {
    LOCK.applyAsInt(1);
  }

  /** For work of several writes or locks, such as a change to a collection or a wait. */
  public static void forOperation() {
    OPERATION.applyAsInt(1);
  }

  /** For weaving one class. */
  public static void forWeaving() {
    WEAVING.applyAsInt(1);
  }

  private static IntUnaryOperator check(int kibibytes) {
    String object = Type.getInternalName(Object.class);
    String[] interfaces = {Type.getInternalName(IntUnaryOperator.class)};
    String name = Type.getInternalName(StackRoom.class) + kibibytes;
    ClassWriter writer = new ClassWriter(0);
    writer.visit(V17, ACC_FINAL, name, null, object, interfaces);

    MethodVisitor constructor = writer.visitMethod(ACC_PUBLIC, "<init>", "()V", null, null);
    constructor.visitVarInsn(ALOAD, 0);
    constructor.visitMethodInsn(INVOKESPECIAL, object, "<init>", "()V", false);
    constructor.visitInsn(RETURN);
    constructor.visitMaxs(1, 1);

    MethodVisitor method = writer.visitMethod(ACC_PUBLIC, "applyAsInt", "(I)I", null, null);
    for (int i = 0; i < PADDING; i++) {
      method.visitInsn(NOP);
    }
    method.visitInsn(ICONST_1);
    method.visitVarInsn(ILOAD, 1);
    method.visitInsn(IDIV); // It could throw, for which compiled code needs the interpreter.
    method.visitInsn(IRETURN);
    method.visitMaxs(2, kibibytes * 1024 / Long.BYTES);
    try {
      Class<?> type = MethodHandles.lookup().defineClass(writer.toByteArray());
      return (IntUnaryOperator) type.getConstructor().newInstance();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot define " + name, e);
    }
  }
}
