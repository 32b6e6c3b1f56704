package io.oneheap.agent.shipping;

import io.oneheap.Heap;
import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Hierarchy;
import io.oneheap.runtime.shipping.BodyLambda;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Moves the creation of each lambda that could be a body of {@code heap.atomically} into a method
 * of its own, with which another node makes the same {@link BodyLambda}.
 */
final class BodyMakers {
  private static final Set<String> INTERFACES =
      Set.of("java/util/function/Supplier", "java/lang/Runnable");

  /** What each lambda is, in words that do not depend on the other passes. */
  private final Map<AbstractInsnNode, String> meanings = new HashMap<>();

  /** Comes before the passes that rewrite code. */
  BodyMakers(ClassNode node, Hierarchy hierarchy) {
    for (MethodNode method : node.methods) {
      for (AbstractInsnNode step : method.instructions) {
        if (step instanceof InvokeDynamicInsnNode lambda
            && lambda.bsm.getName().equals("metafactory")
            && INTERFACES.contains(Type.getReturnType(lambda.desc).getInternalName())
            && !goesToLibrary(lambda, hierarchy)) {
          meanings.put(lambda, lambda.desc + Arrays.toString(lambda.bsmArgs));
        }
      }
    }
  }

  private static boolean goesToLibrary(InvokeDynamicInsnNode lambda, Hierarchy hierarchy) {
    return Code.firstReal(lambda.getNext()) instanceof MethodInsnNode call
        && Type.getArgumentCount(call.desc) > 0
        && !hierarchy.isNamed(call.owner)
        && !call.owner.equals(Type.getInternalName(Heap.class));
  }

  /** Comes after all other passes. A maker has no guards, so a lambda that needs one gets none. */
  void addTo(ClassNode node, Checks checks) {
    for (MethodNode method :
        meanings.isEmpty() ? List.<MethodNode>of() : List.copyOf(node.methods)) {
      for (AbstractInsnNode step : method.instructions.toArray()) {
        String meaning = meanings.get(step);
        if (meaning != null && checks.of(step) == null && checks.ofClassUses(step).isEmpty()) {
          Code.moveToMaker(node, method, (InvokeDynamicInsnNode) step, "oneheap$body$")
              .visitAnnotation(Type.getDescriptor(BodyLambda.Maker.class), true)
              .visit("value", meaning);
        }
      }
    }
  }
}
