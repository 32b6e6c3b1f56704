package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.DUP;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Flow;
import io.oneheap.runtime.sharing.BlindFunctions;
import java.util.BitSet;
import java.util.regex.Pattern;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Marks the {@link BlindFunctions}. One that gives a constant, such as {@code x -> 0}, is left out,
 * since it cannot rest on an earlier read.
 */
final class BlindFunctionWeaver {
  /** What atomics and maps call with an old value. */
  private static final Pattern INTERFACES =
      Pattern.compile("java/util/function/(BiFunction|(Int|Long)?(Un|Bin)aryOperator)");

  private BlindFunctionWeaver() {}

  /** Comes after {@link OrderWeaver}, and before the passes that add to a lambda's body. */
  static void weave(ClassNode node) {
    for (MethodNode method : node.methods) {
      for (AbstractInsnNode step : method.instructions) {
        if (step instanceof InvokeDynamicInsnNode lambda
            && OrderWeaver.isLambda(lambda)
            && INTERFACES.matcher(Type.getReturnType(lambda.desc).getInternalName()).matches()) {
          MethodNode body = OrderWeaver.bodyOf(node, (Handle) lambda.bsmArgs[1]);
          int ignored = body == null ? 0 : ignoredBy(lambda, body);
          if (ignored != 0) {
            method.instructions.insert(
                lambda,
                Code.listOf(
                    new InsnNode(DUP),
                    new LdcInsnNode(ignored),
                    Code.hook(
                        BlindFunctions.class, "mark", Type.VOID_TYPE, Code.OBJECT, Type.INT_TYPE)));
          }
        }
      }
    }
  }

  private static int ignoredBy(InvokeDynamicInsnNode lambda, MethodNode body) {
    int count = ((Type) lambda.bsmArgs[0]).getArgumentTypes().length;
    Type[] all = Type.getArgumentTypes(body.desc);
    if (all.length < count || body.instructions.size() == 0) {
      return 0;
    }
    BitSet live = new Flow(body).liveVariables()[0];
    int ignored = 0;
    int variable = (body.access & ACC_STATIC) != 0 ? 0 : 1;
    for (int i = 0; i < all.length; variable += all[i++].getSize()) {
      int parameter = i - (all.length - count); // What it has captured comes first.
      ignored |= parameter >= 0 && !live.get(variable) ? 1 << parameter : 0;
    }
    if (Type.getArgumentTypes(lambda.desc).length > 0) {
      return ignored;
    }
    // This one may still pass on the value that merge or accumulateAndGet was given.
    return count == 2 && ignored == BlindFunctions.FIRST ? ignored : 0;
  }
}
