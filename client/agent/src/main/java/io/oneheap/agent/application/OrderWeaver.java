package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.V17;

import io.oneheap.agent.classfile.Code;
import io.oneheap.runtime.types.LambdaKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Handle;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Moves the creation of each lambda that could be part of a comparator, or update an atomic or a
 * map, into a method of its own, which another node can call. The method is marked with a
 * fingerprint of what the lambda does: the compiler's names are numbered, so in the next version of
 * the class they may mean other lambdas.
 */
final class OrderWeaver {
  private static final Set<String> INTERFACES =
      Set.of(
          "java/util/Comparator",
          "java/util/function/Function",
          "java/util/function/BiFunction",
          "java/util/function/UnaryOperator",
          "java/util/function/BinaryOperator",
          "java/util/function/IntUnaryOperator",
          "java/util/function/IntBinaryOperator",
          "java/util/function/LongUnaryOperator",
          "java/util/function/LongBinaryOperator",
          "java/util/function/ToIntFunction",
          "java/util/function/ToLongFunction",
          "java/util/function/ToDoubleFunction");

  private static final String MAKER = "oneheap$make$";
  private static final long FNV_OFFSET = 0xCBF29CE484222325L;
  private static final long FNV_PRIME = 0x100000001B3L;

  private OrderWeaver() {}

  /** Comes before the other passes, so that a fingerprint does not depend on what they do. */
  static void weave(ClassNode node) {
    record Site(MethodNode method, InvokeDynamicInsnNode lambda, String fingerprint) {}
    List<Site> sites = new ArrayList<>();
    for (MethodNode method : node.methods) {
      for (AbstractInsnNode step : method.instructions) {
        if (step instanceof InvokeDynamicInsnNode lambda
            && isLambda(lambda)
            && INTERFACES.contains(Type.getReturnType(lambda.desc).getInternalName())) {
          sites.add(new Site(method, lambda, fingerprint(node, lambda)));
        }
      }
    }
    for (Site site : sites) {
      Code.moveToMaker(node, site.method, site.lambda, MAKER)
          .visitAnnotation(Type.getDescriptor(LambdaKind.Maker.class), true)
          .visit("value", site.fingerprint);
    }
  }

  static boolean isMaker(MethodNode method) {
    return method.name.startsWith(MAKER);
  }

  static boolean isLambda(InvokeDynamicInsnNode site) {
    return site.bsm.getOwner().equals("java/lang/invoke/LambdaMetafactory");
  }

  /** Fingerprints are stored in the heap, so how they are made may never change. */
  private static String fingerprint(ClassNode node, InvokeDynamicInsnNode lambda) {
    Handle target = (Handle) lambda.bsmArgs[1];
    MethodNode body = bodyOf(node, target);
    ClassWriter scratch = new ClassWriter(0);
    scratch.visit(V17, 0, "Lambda", null, null, null);
    MethodVisitor code = scratch.visitMethod(0, lambda.name, lambda.desc, null, null);
    code.visitLdcInsn(lambda.bsmArgs[2]); // The types that it casts its arguments to.
    if (body == null) {
      code.visitLdcInsn(target);
    } else {
      copyCode(node, body, code);
    }
    long hash = FNV_OFFSET;
    for (byte each : scratch.toByteArray()) {
      hash = (hash ^ (each & 0xFF)) * FNV_PRIME;
    }
    String label = body == null ? "::" + target.getName() : "->";
    return label + " " + Long.toHexString(hash);
  }

  /** Returns the method that the compiler wrote for a lambda, or null for a method reference. */
  static @Nullable MethodNode bodyOf(ClassNode node, Handle target) {
    for (MethodNode method : node.methods) {
      if (target.getOwner().equals(node.name)
          && method.name.equals(target.getName())
          && method.desc.equals(target.getDesc())
          && ((method.access & ACC_SYNTHETIC) != 0 || method.name.contains("lambda$"))) {
        return method;
      }
    }
    return null;
  }

  /** Leaves out lines, frames and the names of variables and inner lambdas. */
  private static void copyCode(ClassNode node, MethodNode body, MethodVisitor code) {
    body.instructions.resetLabels();
    code.visitLdcInsn(body.desc);
    body.tryCatchBlocks.forEach(block -> block.accept(code));
    for (AbstractInsnNode step : body.instructions) {
      if (step instanceof InvokeDynamicInsnNode inner && isLambda(inner)) {
        code.visitLdcInsn(fingerprint(node, inner));
      } else if (step.getOpcode() >= 0 || step instanceof LabelNode) {
        step.accept(code);
      }
    }
    body.instructions.resetLabels();
  }
}
