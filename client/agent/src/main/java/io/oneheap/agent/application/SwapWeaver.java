package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.LDC;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.POP2;

import io.oneheap.agent.classfile.Code;
import io.oneheap.runtime.sharing.Places;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Marks each {@code getAndSet} whose value may rest on an earlier read, as that of a {@code set}
 * may. One that takes the old value and leaves a constant, such as {@code n = getAndSet(0)}, is one
 * atomic call.
 */
final class SwapWeaver {
  private static final Set<String> ATOMICS =
      Set.of(
          "java/util/concurrent/atomic/AtomicBoolean",
          "java/util/concurrent/atomic/AtomicInteger",
          "java/util/concurrent/atomic/AtomicLong",
          "java/util/concurrent/atomic/AtomicReference");

  private SwapWeaver() {}

  /** Precedes the passes that replace calls and fields. */
  static void weave(MethodNode method) {
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (instruction instanceof MethodInsnNode call
          && call.getOpcode() == INVOKEVIRTUAL
          && call.name.equals("getAndSet")
          && ATOMICS.contains(call.owner)
          && (isDropped(call.getNext()) || !isConstant(before(call)))) {
        Code.withReceiver(
            method,
            call,
            Code.listOf(Code.hook(Places.class, "beforeSwap", Type.VOID_TYPE, Code.OBJECT)));
      }
    }
  }

  private static boolean isDropped(AbstractInsnNode next) {
    return next.getOpcode() == POP || next.getOpcode() == POP2;
  }

  /** Also matches what is made from nothing, such as a new empty list. */
  private static boolean isConstant(@Nullable AbstractInsnNode source) {
    if (source instanceof MethodInsnNode call) {
      boolean isStatic = call.getOpcode() == INVOKESTATIC;
      return call.desc.startsWith("()")
          ? isStatic || call.name.equals("<init>")
          : isStatic && call.name.equals("valueOf") && isConstant(before(call));
    }
    int opcode = source == null ? -1 : source.getOpcode();
    return (opcode >= ACONST_NULL && opcode <= LDC) || opcode == GETSTATIC;
  }

  /** Returns the instruction that always runs just before this one, if there is one. */
  private static @Nullable AbstractInsnNode before(AbstractInsnNode instruction) {
    AbstractInsnNode last = instruction.getPrevious();
    while (last != null && last.getOpcode() < 0 && !(last instanceof FrameNode)) {
      last = last.getPrevious();
    }
    return last;
  }
}
