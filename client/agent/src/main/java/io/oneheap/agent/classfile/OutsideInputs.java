package io.oneheap.agent.classfile;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.GETSTATIC;

import io.oneheap.runtime.jvm.FillingCode;
import io.oneheap.runtime.jvm.OwnCode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Finds what would make two nodes work out different values from one object. */
final class OutsideInputs {
  private OutsideInputs() {}

  /**
   * Tells whether some steps of a method, or the class's methods that they call, use an argument, a
   * static that is not final, or a call whose result varies.
   */
  static boolean reach(List<AbstractInsnNode> steps, MethodNode method, OwnCode code) {
    if (!usesEarlierVariable(steps)) {
      return code.withCalled(steps).anyMatch(step -> varies(step, code));
    }
    int end = method.instructions.indexOf(steps.get(steps.size() - 1)) + 1;
    List<AbstractInsnNode> fromStart = OwnCode.stepsOf(method).limit(end).toList();
    return usesEarlierVariable(fromStart) || reach(fromStart, method, code);
  }

  private static boolean usesEarlierVariable(List<AbstractInsnNode> steps) {
    Set<Integer> known = new HashSet<>(Set.of(0));
    for (AbstractInsnNode step : steps) {
      if (step instanceof VarInsnNode use && use.getOpcode() > ALOAD) {
        known.add(use.var);
      } else if (step instanceof VarInsnNode use && !known.contains(use.var) && !isOnlyRun(use)) {
        return true;
      }
    }
    return false;
  }

  /** A call that takes nothing and gives nothing, as of a callback, passes no value on. */
  private static boolean isOnlyRun(VarInsnNode load) {
    return load.getNext() instanceof MethodInsnNode call && call.desc.equals("()V");
  }

  private static boolean varies(AbstractInsnNode step, OwnCode code) {
    if (step instanceof FieldInsnNode read && read.getOpcode() == GETSTATIC) {
      return code.has(read.owner)
          && code.classes().stream()
              .flatMap(each -> each.fields.stream())
              .anyMatch(it -> it.name.equals(read.name) && isVariable(it.access, it.desc));
    }
    return FillingCode.isVaryingCall(step);
  }

  /** A logger or a mapper is often a static that is not final. */
  private static boolean isVariable(int access, String descriptor) {
    return (access & ACC_FINAL) == 0
        && (!Code.isReference(Type.getType(descriptor)) || descriptor.startsWith("Ljava/lang/"));
  }
}
