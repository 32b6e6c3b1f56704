package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.RETURN;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Fills;
import io.oneheap.agent.classfile.Outline;
import io.oneheap.runtime.fields.CacheDigests;
import java.util.Collections;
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
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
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

  /** Puts code at the end of what a jump skips, and has the jumps in there lead through it. */
  private void insertUnlessBypassed(JumpInsnNode bypass, InsnList code) {
    LabelNode end = bypass.label;
    LabelNode start = new LabelNode();
    for (AbstractInsnNode step = bypass.getNext(); step != end; step = step.getNext()) {
      if (step instanceof JumpInsnNode jump && jump.label == end) {
        jump.label = start;
      } else if (step instanceof TableSwitchInsnNode cases) {
        Collections.replaceAll(cases.labels, end, start);
        cases.dflt = cases.dflt == end ? start : cases.dflt;
      } else if (step instanceof LookupSwitchInsnNode cases) {
        Collections.replaceAll(cases.labels, end, start);
        cases.dflt = cases.dflt == end ? start : cases.dflt;
      }
    }
    for (AbstractInsnNode step = end; step.getOpcode() < 0; step = step.getNext()) {
      if (step instanceof FrameNode frame) {
        Object[] locals = frame.local.toArray();
        Object[] stack = frame.stack.toArray();
        code.insert(new FrameNode(frame.type, locals.length, locals, stack.length, stack));
      }
    }
    code.insert(start);
    method.instructions.insertBefore(end, code);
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
