package io.oneheap.agent.shipping;

import static org.objectweb.asm.Opcodes.ACC_NATIVE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNCHRONIZED;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.DCMPG;
import static org.objectweb.asm.Opcodes.DMUL;
import static org.objectweb.asm.Opcodes.IADD;
import static org.objectweb.asm.Opcodes.ICONST_M1;
import static org.objectweb.asm.Opcodes.INEG;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.LDC;

import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Finds the calls of {@code merge} whose function can run late unnoticed. It is made at the call,
 * captures nothing, only computes from its arguments, and cannot throw.
 */
final class PlainMerges {
  private static final Pattern ARITHMETIC =
      Pattern.compile(
          "java/lang/(Integer|Long|Double|Boolean|Math)\\."
              + "(valueOf\\([IJDZ]\\)|(\\w+Value|sum|max|min|logical\\w+)\\().*"
              + "|java/math/Big\\w+\\.(add|subtract|max|min)\\(L[^;]+;\\).*");

  private PlainMerges() {}

  static boolean include(ClassNode node, MethodInsnNode call) {
    AbstractInsnNode last = call.getPrevious();
    while (last != null && last.getOpcode() < 0 && !(last instanceof FrameNode)) {
      last = last.getPrevious();
    }
    if (last instanceof MethodInsnNode maker && maker.owner.equals(node.name)) {
      last = lambdaIn(node, maker);
    }
    return last instanceof InvokeDynamicInsnNode lambda
        && lambda.bsm.getOwner().equals("java/lang/invoke/LambdaMetafactory")
        && lambda.desc.startsWith("()")
        && isPlain(node, (Handle) lambda.bsmArgs[1]);
  }

  /** An earlier pass has moved each such lambda into a method that only makes it. */
  private static @Nullable AbstractInsnNode lambdaIn(ClassNode node, MethodInsnNode maker) {
    return node.methods.stream()
        .filter(method -> method.name.equals(maker.name) && method.name.startsWith("oneheap$make$"))
        .flatMap(method -> Arrays.stream(method.instructions.toArray()))
        .filter(InvokeDynamicInsnNode.class::isInstance)
        .findFirst()
        .orElse(null);
  }

  private static boolean isPlain(ClassNode node, Handle target) {
    for (MethodNode method : node.methods) {
      if (target.getOwner().equals(node.name)
          && method.name.equals(target.getName())
          && method.desc.equals(target.getDesc())) {
        return (method.access & (ACC_SYNCHRONIZED | ACC_NATIVE | ACC_STATIC)) == ACC_STATIC
            && Arrays.stream(method.instructions.toArray()).allMatch(it -> isPlain(method, it));
      }
    }
    return ARITHMETIC
        .matcher(target.getOwner() + "." + target.getName() + target.getDesc())
        .matches();
  }

  private static boolean isPlain(MethodNode method, AbstractInsnNode step) {
    int opcode = step.getOpcode();
    if (step instanceof MethodInsnNode call) {
      return ARITHMETIC.matcher(call.owner + "." + call.name + call.desc).matches();
    } else if (step instanceof JumpInsnNode jump) {
      return method.instructions.indexOf(jump.label) > method.instructions.indexOf(jump);
    }
    return opcode < 0
        || step instanceof VarInsnNode
        || (opcode >= ICONST_M1 && opcode <= LDC)
        || (opcode >= IADD && opcode <= DMUL) // A division can throw.
        || (opcode >= INEG && opcode <= DCMPG)
        || (opcode >= IRETURN && opcode <= ARETURN);
  }
}
