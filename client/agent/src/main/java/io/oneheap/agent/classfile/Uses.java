package io.oneheap.agent.classfile;

import static org.objectweb.asm.Opcodes.AASTORE;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ANEWARRAY;
import static org.objectweb.asm.Opcodes.ARRAYLENGTH;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DREM;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.I2L;
import static org.objectweb.asm.Opcodes.I2S;
import static org.objectweb.asm.Opcodes.IADD;
import static org.objectweb.asm.Opcodes.IALOAD;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IFLE;
import static org.objectweb.asm.Opcodes.IF_ICMPEQ;
import static org.objectweb.asm.Opcodes.IF_ICMPLE;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.ISTORE;
import static org.objectweb.asm.Opcodes.LCMP;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.POP2;
import static org.objectweb.asm.Opcodes.SALOAD;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Finds the instructions of a method that take a value, from the stack or by way of a variable. */
public final class Uses {
  private static final int UNKNOWN = -1;

  /**
   * @param above how many of the instruction's operands follow the value, or negative if the value
   *     could not be followed past the instruction
   */
  public record Use(AbstractInsnNode by, int above) {
    public boolean isKnown() {
      return above >= 0;
    }
  }

  private final Flow flow;

  public Uses(Flow flow) {
    this.flow = flow;
  }

  /** Returns the uses of what is on top of the stack after an instruction. */
  public List<Use> of(AbstractInsnNode source) {
    Use use = onStack(source);
    if (!use.isKnown() || !isStore(use.by)) {
      return List.of(use);
    }
    int variable = ((VarInsnNode) use.by).var;
    Predicate<AbstractInsnNode> replaces =
        step -> isStore(step) && ((VarInsnNode) step).var == variable;
    List<Use> uses = new ArrayList<>();
    for (int index : flow.reachedFrom(flow.indexOf(use.by) + 1, replaces).stream().toArray()) {
      AbstractInsnNode step = flow.code[index];
      if (step instanceof IincInsnNode increment && increment.var == variable) {
        uses.add(new Use(step, UNKNOWN));
      } else if (step instanceof VarInsnNode load && load.var == variable && !isStore(load)) {
        uses.add(onStack(load));
      }
    }
    return uses;
  }

  private static boolean isStore(AbstractInsnNode step) {
    return step.getOpcode() >= ISTORE && step.getOpcode() <= ASTORE;
  }

  /** Counts values, not words, so it gives up at the instructions that go by words. */
  private static Use onStack(AbstractInsnNode source) {
    int above = 0;
    for (AbstractInsnNode step = source.getNext(); ; step = step.getNext()) {
      int taken = takenBy(step);
      if (step.getOpcode() == I2L) {
        continue; // It is still the same number.
      } else if (taken > above) {
        return new Use(step, above);
      } else if (taken == UNKNOWN || isJump(step.getOpcode()) || step.getOpcode() == POP2) {
        return new Use(step, UNKNOWN);
      }
      above += givenBy(step) - taken;
    }
  }

  private static boolean isJump(int opcode) {
    return opcode >= IFEQ && opcode <= IF_ICMPLE;
  }

  private static int takenBy(AbstractInsnNode step) {
    int opcode = step.getOpcode();
    if (step instanceof MethodInsnNode call) {
      return Type.getArgumentTypes(call.desc).length + (opcode == INVOKESTATIC ? 0 : 1);
    } else if (step instanceof InvokeDynamicInsnNode call) {
      return Type.getArgumentTypes(call.desc).length;
    } else if (opcode < 0 || (opcode >= ACONST_NULL && opcode <= ALOAD)) {
      return 0;
    } else if (isStore(step)
        || (opcode >= I2L && opcode <= I2S)
        || (opcode >= IFEQ && opcode <= IFLE)) {
      return 1;
    } else if ((opcode >= IALOAD && opcode <= SALOAD)
        || (opcode >= IADD && opcode <= DREM)
        || (opcode >= IF_ICMPEQ && opcode <= IF_ICMPLE)) {
      return 2;
    }
    return switch (opcode) {
      case GETSTATIC, NEW -> 0;
      case GETFIELD, CHECKCAST, ANEWARRAY, ARRAYLENGTH, DUP, POP, POP2 -> 1;
      case LCMP -> 2;
      case AASTORE -> 3;
      default -> UNKNOWN;
    };
  }

  private static int givenBy(AbstractInsnNode step) {
    int opcode = step.getOpcode();
    if (step instanceof MethodInsnNode call) {
      return call.desc.endsWith(")V") ? 0 : 1;
    } else if (step instanceof InvokeDynamicInsnNode call) {
      return call.desc.endsWith(")V") ? 0 : 1;
    } else if (opcode < 0 || opcode == AASTORE || opcode == POP || isStore(step)) {
      return 0;
    }
    return opcode == DUP ? 2 : 1;
  }
}
