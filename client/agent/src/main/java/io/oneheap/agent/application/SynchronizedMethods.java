package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.ACC_SYNCHRONIZED;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.F_NEW;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.MONITORENTER;
import static org.objectweb.asm.Opcodes.MONITOREXIT;
import static org.objectweb.asm.Opcodes.RETURN;

import io.oneheap.agent.classfile.Code;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Gives a synchronized method the shape of a block. The new frames list no locals, because {@link
 * MonitorWeaver} goes on to unlock through a variable of its own.
 */
final class SynchronizedMethods {
  private SynchronizedMethods() {}

  static void turnIntoBlock(MethodNode method) {
    method.access &= ~ACC_SYNCHRONIZED;
    InsnList code = method.instructions;
    LabelNode start = new LabelNode();
    LabelNode end = new LabelNode();
    LabelNode unlocked = new LabelNode();
    LabelNode handler = new LabelNode();
    for (AbstractInsnNode instruction : code.toArray()) {
      if (instruction.getOpcode() >= IRETURN && instruction.getOpcode() <= RETURN) {
        // Unlocking at the end keeps it out of reach of the method's own catch clauses.
        code.set(instruction, new JumpInsnNode(GOTO, end));
      }
    }
    code.insert(Code.listOf(new VarInsnNode(ALOAD, 0), new InsnNode(MONITORENTER), start));
    Type result = Type.getReturnType(method.desc);
    code.add(
        Code.listOf(
            end,
            result.getSize() == 0 ? frame() : frame(Code.inFrame(result)),
            new VarInsnNode(ALOAD, 0),
            new InsnNode(MONITOREXIT),
            unlocked,
            new InsnNode(result.getOpcode(IRETURN)),
            handler,
            frame(Type.getInternalName(Throwable.class)),
            new VarInsnNode(ALOAD, 0),
            new InsnNode(MONITOREXIT),
            new InsnNode(ATHROW)));
    method.tryCatchBlocks.add(new TryCatchBlockNode(start, unlocked, handler, null));
  }

  private static FrameNode frame(Object... stack) {
    return new FrameNode(F_NEW, 0, new Object[0], stack.length, stack);
  }
}
