package io.oneheap.runtime.jvm;

import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import java.lang.reflect.Field;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceValue;

/** Finds whether a constructor may share its object before it sets a field. Not for programs. */
public final class EarlyEscapes {
  private EarlyEscapes() {}

  /** Returns false only if the class files prove that this final field is set first. */
  public static boolean mayPrecede(Field field) {
    Class<?> declarer = field.getDeclaringClass();
    for (Class<?> type = declarer; type.getClassLoader() != null; type = type.getSuperclass()) {
      OwnCode code = OwnCode.ofOne(type);
      if (code.classes().isEmpty()) {
        return true;
      }
      for (MethodNode method : code.methods().filter(it -> it.name.equals("<init>")).toList()) {
        int end = type == declarer ? lastStore(method, field) : method.instructions.size();
        if (letsThisOut(type, method, end, false)) {
          return true;
        }
      }
    }
    return false;
  }

  private static int lastStore(MethodNode constructor, Field field) {
    return OwnCode.stepsOf(constructor)
        .filter(
            step ->
                step.getOpcode() == PUTFIELD && ((FieldInsnNode) step).name.equals(field.getName()))
        .mapToInt(constructor.instructions::indexOf)
        .max()
        .orElse(0);
  }

  /** Tells whether an instance's method uses {@code this} for more than its fields and methods. */
  static boolean handsOn(Class<?> type, MethodNode method) {
    return letsThisOut(type, method, method.instructions.size(), true);
  }

  /**
   * Tells whether {@code this} is loaded before a place, for more than a field or a constructor.
   */
  private static boolean letsThisOut(
      Class<?> type, MethodNode method, int end, boolean allowsCalls) {
    List<AbstractInsnNode> steps = OwnCode.stepsOf(method).toList();
    Frame<SourceValue>[] frames = Statement.framesOf(Type.getInternalName(type), method);
    Set<AbstractInsnNode> harmless = new HashSet<>();
    for (int at = 0; at < steps.size(); at++) {
      int operands = harmlessOperands(steps.get(at), allowsCalls);
      if (operands > 0 && frames[at] != null) {
        harmless.addAll(frames[at].getStack(frames[at].getStackSize() - operands).insns);
      }
    }
    return steps.subList(0, end).stream()
        .filter(step -> step.getOpcode() == ALOAD && ((VarInsnNode) step).var == 0)
        .anyMatch(load -> !harmless.contains(load));
  }

  /** Counts the operands of a step that hands the first of them to nobody. Any other gives 0. */
  private static int harmlessOperands(AbstractInsnNode step, boolean allowsCalls) {
    if (step instanceof MethodInsnNode call
        && (call.name.equals("<init>") || (allowsCalls && call.getOpcode() != INVOKESTATIC))) {
      return 1 + Type.getArgumentCount(call.desc);
    }
    return switch (step.getOpcode()) {
      case GETFIELD -> 1;
      case PUTFIELD -> 2;
      default -> 0;
    };
  }
}
