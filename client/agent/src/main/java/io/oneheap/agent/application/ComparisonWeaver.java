package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IFNE;
import static org.objectweb.asm.Opcodes.IF_ACMPEQ;
import static org.objectweb.asm.Opcodes.IF_ACMPNE;
import static org.objectweb.asm.Opcodes.NEW;

import io.oneheap.agent.classfile.Code;
import io.oneheap.runtime.fields.Comparisons;
import io.oneheap.runtime.sharing.HeapBoxes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.Pattern;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Has {@link Comparisons} decide each {@code ==} and {@code !=} of references, and shows {@link
 * HeapBoxes} each box that is made with {@code new}.
 */
public final class ComparisonWeaver {
  private static final Pattern BOX =
      Pattern.compile("java/lang/(Boolean|Byte|Character|Short|Integer|Long|Float|Double)");

  private ComparisonWeaver() {}

  public static void weaveComparisons(MethodNode method) {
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

  static void weave(MethodNode method) {
    weaveComparisons(method);
    // For each box under construction, whether a reference to it outlasts its constructor.
    Deque<Boolean> stayOnStack = new ArrayDeque<>();
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      int opcode = instruction.getOpcode();
      if (opcode == NEW && BOX.matcher(((TypeInsnNode) instruction).desc).matches()) {
        stayOnStack.push(instruction.getNext().getOpcode() == DUP);
      } else if (constructsBox(instruction) && Boolean.TRUE.equals(stayOnStack.poll())) {
        method.instructions.insert(
            instruction,
            Code.listOf(
                new InsnNode(DUP),
                Code.hook(HeapBoxes.class, "constructed", Type.VOID_TYPE, Code.OBJECT)));
      }
    }
  }

  static boolean constructsBox(AbstractInsnNode instruction) {
    return instruction instanceof MethodInsnNode call
        && call.name.equals("<init>")
        && BOX.matcher(call.owner).matches();
  }
}
