package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.RETURN;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Fills;
import io.oneheap.agent.classfile.Outline;
import io.oneheap.runtime.fields.CacheDigests;
import java.util.HashSet;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Tells {@link CacheDigests} when one method has filled a cache of {@code this}. That is where the
 * {@linkplain Fills filling code} ends, since a sum or a map goes on growing after its first store.
 */
final class FillWeaver {
  private final MethodNode method;
  private final Set<Fill> woven = new HashSet<>();

  private record Fill(JumpInsnNode test, String field) {}

  FillWeaver(MethodNode method) {
    this.method = method;
  }

  /** Takes a store to a lazy field, and the field's declarer. */
  void weave(FieldInsnNode store, Outline declarer) {
    if ((method.access & ACC_STATIC) != 0
        || method.name.equals("<init>")
        || !Fills.followsTestOfThis(store, declarer)) {
      return;
    }
    JumpInsnNode test = Fills.testFor(method.instructions, store, declarer);
    if (test == null) {
      method.instructions.insert(store, hook(store, declarer));
      return;
    } else if (!woven.add(new Fill(test, store.name))) {
      return;
    }
    JumpInsnNode bypass = Fills.bypassOf(test);
    AbstractInsnNode end = bypass == null ? null : bypass.label;
    for (AbstractInsnNode step = store; step != end && step != null; step = step.getNext()) {
      if (step.getOpcode() >= IRETURN && step.getOpcode() <= RETURN) {
        method.instructions.insertBefore(step, hook(store, declarer));
      }
    }
    if (bypass != null) {
      insertUnlessBypassed(bypass, hook(store, declarer));
    }
  }

  /** Puts code where a jump leads, and has that jump alone lead past it. */
  private void insertUnlessBypassed(JumpInsnNode bypass, InsnList code) {
    AbstractInsnNode last = bypass.label;
    FrameNode frame = null;
    while (last.getNext().getOpcode() < 0) {
      last = last.getNext();
      frame = last instanceof FrameNode found ? found : frame;
    }
    bypass.label = new LabelNode();
    code.add(bypass.label);
    if (frame != null) {
      code.add(
          new FrameNode(
              frame.type,
              frame.local.size(),
              frame.local.toArray(),
              frame.stack.size(),
              frame.stack.toArray()));
    }
    method.instructions.insert(last, code);
  }

  private static InsnList hook(FieldInsnNode store, Outline declarer) {
    return Code.listOf(
        new VarInsnNode(ALOAD, 0),
        new LdcInsnNode(Type.getObjectType(declarer.name())),
        new LdcInsnNode(store.name),
        Code.hook(
            CacheDigests.class,
            "filled",
            Type.VOID_TYPE,
            Code.OBJECT,
            Type.getType(Class.class),
            Type.getType(String.class)));
  }
}
