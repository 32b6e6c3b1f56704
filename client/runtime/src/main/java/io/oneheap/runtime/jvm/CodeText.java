package io.oneheap.runtime.jvm;

import static org.objectweb.asm.Opcodes.DCONST_1;
import static org.objectweb.asm.Opcodes.I2S;
import static org.objectweb.asm.Opcodes.IADD;
import static org.objectweb.asm.Opcodes.ICONST_M1;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IF_ACMPNE;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Describes code so that two releases can be compared. It leaves out the names of classes and the
 * numbers that a compiler hands out, which an edit elsewhere may change. Not for programs.
 */
public final class CodeText {
  private CodeText() {}

  public static String of(MethodNode method) {
    return OwnCode.stepsOf(method)
        .map(CodeText::of)
        .filter(text -> !text.isEmpty())
        .collect(Collectors.joining(" ", unnumbered(method.name) + ": ", ";"));
  }

  private static String of(AbstractInsnNode step) {
    int opcode = step.getOpcode();
    if (step instanceof FieldInsnNode field) {
      return unnumbered(field.name);
    } else if (step instanceof MethodInsnNode call) {
      return unnumbered(call.name);
    } else if (step instanceof InvokeDynamicInsnNode call) {
      List<String> arguments = Arrays.stream(call.bsmArgs).map(CodeText::ofConstant).toList();
      return arguments.toString();
    } else if (step instanceof LdcInsnNode constant) {
      return ofConstant(constant.cst);
    } else if (step instanceof IntInsnNode constant) {
      return String.valueOf(constant.operand);
    }
    boolean computes =
        (opcode >= ICONST_M1 && opcode <= DCONST_1)
            || (opcode >= IADD && opcode <= I2S)
            || (opcode >= IFEQ && opcode <= IF_ACMPNE);
    return computes ? "op" + opcode : "";
  }

  private static String ofConstant(Object constant) {
    if (constant instanceof Handle member) {
      return unnumbered(member.getName());
    }
    return constant instanceof Type ? "type" : String.valueOf(constant);
  }

  private static String unnumbered(String name) {
    return name.replaceAll("\\$\\d+", "");
  }
}
