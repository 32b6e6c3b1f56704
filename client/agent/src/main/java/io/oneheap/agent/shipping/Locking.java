package io.oneheap.agent.shipping;

import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.MONITORENTER;
import static org.objectweb.asm.Opcodes.MONITOREXIT;

import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Recognises the instructions that take a lock, and those that leave the same one. */
final class Locking {
  private static final Set<String> LOCK_CLASSES =
      Set.of(
          "java/util/concurrent/locks/Lock",
          "java/util/concurrent/locks/ReentrantLock",
          "java/util/concurrent/locks/ReentrantReadWriteLock$WriteLock");

  private Locking() {}

  static boolean takesLock(AbstractInsnNode instruction) {
    return (instruction.getOpcode() == MONITORENTER || calls(instruction, "lock"))
        && sourceOf(instruction) != null;
  }

  /** For an explicit lock this goes by how it is named. A twin that leaves one held is undone. */
  static boolean leavesLockOf(AbstractInsnNode entry, AbstractInsnNode instruction) {
    boolean leaves =
        entry.getOpcode() == MONITORENTER
            ? instruction.getOpcode() == MONITOREXIT
            : calls(instruction, "unlock");
    return leaves && Objects.equals(sourceOf(entry), sourceOf(instruction));
  }

  /** Returns the variable in which the compiler keeps the monitor that an instruction takes. */
  static int variableOf(AbstractInsnNode monitorInstruction) {
    return ((VarInsnNode) monitorInstruction.getPrevious()).var;
  }

  private static boolean calls(AbstractInsnNode instruction, String name) {
    return instruction instanceof MethodInsnNode call
        && call.getOpcode() != INVOKESPECIAL
        && call.name.equals(name)
        && LOCK_CLASSES.contains(call.owner);
  }

  /** Spells the expression whose value an instruction takes, if it is a simple one. */
  private static @Nullable String sourceOf(AbstractInsnNode instruction) {
    AbstractInsnNode source = instruction.getPrevious();
    if (source instanceof VarInsnNode access) {
      boolean isOnStack = access.getOpcode() == ALOAD || access.getPrevious().getOpcode() == DUP;
      return isOnStack ? String.valueOf(access.var) : null;
    } else if (instruction.getOpcode() == MONITORENTER) {
      return null;
    } else if (source instanceof FieldInsnNode field) {
      return field.getOpcode() == GETSTATIC ? field.name : partOf(field, field.name);
    }
    return source instanceof MethodInsnNode call && call.desc.startsWith("()")
        ? partOf(call, call.name)
        : null;
  }

  private static @Nullable String partOf(AbstractInsnNode access, String name) {
    String whole = sourceOf(access);
    return whole == null ? null : whole + "." + name;
  }
}
