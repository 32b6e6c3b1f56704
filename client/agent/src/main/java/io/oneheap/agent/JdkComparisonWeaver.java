package io.oneheap.agent;

import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.DUP_X2;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IFNE;
import static org.objectweb.asm.Opcodes.IF_ACMPEQ;
import static org.objectweb.asm.Opcodes.IF_ACMPNE;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.POP;

import io.oneheap.agent.classfile.Code;
import io.oneheap.runtime.fields.Comparisons;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Has {@link Comparisons} decide for the JDK's classes whose job is to compare by identity. */
final class JdkComparisonWeaver {
  static final List<Class<?>> CLASSES = List.of(IdentityHashMap.class, AtomicReference.class);

  private JdkComparisonWeaver() {}

  static void connect() throws ReflectiveOperationException {
    Bridge.IS_SAME.set((BiPredicate<@Nullable Object, @Nullable Object>) Comparisons::isSame);
    Bridge.IS_SAME_KEY.set(
        (BiPredicate<@Nullable Object, @Nullable Object>) Comparisons::isSameKey);
  }

  static void weave(ClassNode node) {
    for (MethodNode method : node.methods) {
      if (node.name.equals(Type.getInternalName(IdentityHashMap.class))) {
        weaveKeys(method);
      } else if (method.name.contains("ompareAnd")) {
        retryWithCopy(node, method);
      }
    }
  }

  private static void weaveKeys(MethodNode method) {
    for (AbstractInsnNode step : method.instructions.toArray()) {
      if (step.getOpcode() == IF_ACMPEQ || step.getOpcode() == IF_ACMPNE) {
        method.instructions.insertBefore(
            step,
            Code.listOf(
                Bridge.IS_SAME_KEY.load(),
                new InsnNode(DUP_X2),
                new InsnNode(POP),
                Bridge.IS_SAME_KEY.call()));
        ((JumpInsnNode) step).setOpcode(step.getOpcode() == IF_ACMPEQ ? IFNE : IFEQ);
      }
    }
  }

  /** After a failure, starts again if the atomic holds a copy of what was expected. */
  private static void retryWithCopy(ClassNode node, MethodNode method) {
    LabelNode start = new LabelNode();
    for (AbstractInsnNode step : method.instructions.toArray()) {
      if (step.getOpcode() == IRETURN || step.getOpcode() == ARETURN) {
        LabelNode done = new LabelNode();
        int found = method.maxLocals++;
        InsnList check = new InsnList();
        check.add(new InsnNode(DUP));
        if (step.getOpcode() == IRETURN) {
          check.add(new JumpInsnNode(IFNE, done));
          check.add(new VarInsnNode(ALOAD, 0));
          check.add(new FieldInsnNode(GETFIELD, node.name, "value", Code.OBJECT.getDescriptor()));
        } else {
          check.add(new VarInsnNode(ALOAD, 1));
          check.add(new JumpInsnNode(IF_ACMPEQ, done));
          check.add(new InsnNode(DUP));
        }
        check.add(
            Code.listOf(
                new VarInsnNode(ASTORE, found),
                Bridge.IS_SAME.load(),
                new VarInsnNode(ALOAD, found),
                new VarInsnNode(ALOAD, 1),
                Bridge.IS_SAME.call(),
                new JumpInsnNode(IFEQ, done),
                new InsnNode(POP),
                new VarInsnNode(ALOAD, found),
                new VarInsnNode(ASTORE, 1),
                new JumpInsnNode(GOTO, start),
                done));
        method.instructions.insertBefore(step, check);
      }
    }
    method.instructions.insert(start);
  }
}
