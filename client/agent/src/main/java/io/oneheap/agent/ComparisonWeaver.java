package io.oneheap.agent;

import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IFNE;
import static org.objectweb.asm.Opcodes.IF_ACMPEQ;
import static org.objectweb.asm.Opcodes.IF_ACMPNE;

import io.oneheap.agent.classfile.Code;
import io.oneheap.runtime.fields.Comparisons;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Has {@link Comparisons} decide each {@code ==} and {@code !=} of references. */
final class ComparisonWeaver {
  private ComparisonWeaver() {}

  static void weave(MethodNode method) {
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      int opcode = instruction.getOpcode();
      if (opcode == IF_ACMPEQ || opcode == IF_ACMPNE) {
        method.instructions.insertBefore(
            instruction,
            Code.hook(Comparisons.class, "isSame", Type.BOOLEAN_TYPE, Code.OBJECT, Code.OBJECT));
        ((JumpInsnNode) instruction).setOpcode(opcode == IF_ACMPEQ ? IFNE : IFEQ);
      }
    }
  }
}
