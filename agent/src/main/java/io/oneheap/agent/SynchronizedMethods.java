package io.oneheap.agent;

import static io.oneheap.agent.Code.OBJECT;
import static org.objectweb.asm.Opcodes.ACC_SYNCHRONIZED;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.F_NEW;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.MONITORENTER;
import static org.objectweb.asm.Opcodes.MONITOREXIT;
import static org.objectweb.asm.Opcodes.RETURN;

import io.oneheap.agent.Code.Temporary;
import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.Opcodes;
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

/** Gives a synchronized method the shape of a block, whose monitor the weaver can then choose. */
final class SynchronizedMethods {
  private SynchronizedMethods() {}

  static void turnIntoBlock(MethodNode method) {
    method.access &= ~ACC_SYNCHRONIZED;
    InsnList code = method.instructions;
    Temporary monitor = Temporary.in(method, OBJECT);
    Temporary thrown = Temporary.in(method, OBJECT);
    LabelNode start = new LabelNode();
    LabelNode end = new LabelNode();
    LabelNode handler = new LabelNode();

    for (AbstractInsnNode instruction : code.toArray()) {
      if (instruction instanceof FrameNode frame) {
        frame.local = withMonitor(frame.local, monitor);
      } else if (instruction.getOpcode() >= IRETURN && instruction.getOpcode() <= RETURN) {
        // Unlocking at the end keeps it out of reach of the method's own catch clauses.
        code.set(instruction, new JumpInsnNode(GOTO, end));
      }
    }
    code.insert(
        Code.listOf(
            new VarInsnNode(ALOAD, 0),
            new InsnNode(DUP),
            monitor.store(),
            new InsnNode(MONITORENTER),
            start));

    Type result = Type.getReturnType(method.desc);
    code.add(
        Code.listOf(
            end,
            result.getSize() == 0 ? frame(monitor) : frame(monitor, Code.inFrame(result)),
            monitor.load(),
            new InsnNode(MONITOREXIT),
            new InsnNode(result.getOpcode(IRETURN)),
            handler,
            frame(monitor, Type.getInternalName(Throwable.class)),
            thrown.store(),
            monitor.load(),
            new InsnNode(MONITOREXIT),
            thrown.load(),
            new InsnNode(ATHROW)));
    method.tryCatchBlocks.add(new TryCatchBlockNode(start, end, handler, null));
  }

  private static FrameNode frame(Temporary monitor, Object... stack) {
    List<Object> locals = withMonitor(List.of(), monitor);
    return new FrameNode(F_NEW, locals.size(), locals.toArray(), stack.length, stack);
  }

  private static List<Object> withMonitor(List<Object> locals, Temporary monitor) {
    List<Object> extended = new ArrayList<>(locals);
    int words = 0;
    for (Object type : locals) {
      words += Opcodes.LONG.equals(type) || Opcodes.DOUBLE.equals(type) ? 2 : 1;
    }
    for (; words < monitor.index(); words++) {
      extended.add(Opcodes.TOP);
    }
    extended.add(OBJECT.getInternalName());
    return extended;
  }
}
