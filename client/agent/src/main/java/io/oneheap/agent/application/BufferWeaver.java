package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.POP;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Flow;
import io.oneheap.runtime.arrays.ReadBuffers;
import java.util.BitSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Finds each {@code ByteBuffer.wrap} whose buffer only goes to a channel's {@code write}, once or
 * in a loop that does nothing else. The method cannot tell that buffer from one of a copy.
 */
final class BufferWeaver {
  static final String HOOKS = Type.getInternalName(ReadBuffers.class);

  private static final String BUFFER = "java/nio/ByteBuffer";

  private static final Pattern READING =
      Pattern.compile(
          "java/nio/(channels/\\w+\\.write\\(L"
              + BUFFER
              + ";\\)I|ByteBuffer\\.hasRemaining\\(\\)Z)");

  private BufferWeaver() {}

  /** Comes before the passes that put hooks between the calls. */
  static void weave(MethodNode method) {
    for (AbstractInsnNode step : method.instructions) {
      if (step instanceof MethodInsnNode call
          && call.owner.equals(BUFFER)
          && call.name.equals("wrap")
          && isOnlyRead(method, Code.firstReal(call.getNext()))) {
        call.owner = HOOKS;
      }
    }
  }

  private static boolean isOnlyRead(MethodNode method, @Nullable AbstractInsnNode use) {
    if (!(use instanceof VarInsnNode store && store.getOpcode() == ASTORE)) {
      return reads(use);
    }
    Flow flow = new Flow(method);
    BitSet[] live = flow.liveVariables();
    return flow
        .reachedFrom(flow.indexOf(store) + 1, step -> !live[flow.indexOf(step)].get(store.var))
        .stream()
        .filter(index -> live[index].get(store.var))
        .allMatch(index -> belongsToLoop(flow.code[index], store.var));
  }

  private static boolean belongsToLoop(AbstractInsnNode step, int buffer) {
    int opcode = step.getOpcode();
    if (opcode == ALOAD) {
      return ((VarInsnNode) step).var != buffer || reads(Code.firstReal(step.getNext()));
    }
    return opcode < 0
        || opcode == GETFIELD
        || opcode == POP
        || step instanceof JumpInsnNode
        || reads(step);
  }

  private static boolean reads(@Nullable AbstractInsnNode step) {
    return step instanceof MethodInsnNode call
        && READING.matcher(call.owner + "." + call.name + call.desc).matches();
  }
}
