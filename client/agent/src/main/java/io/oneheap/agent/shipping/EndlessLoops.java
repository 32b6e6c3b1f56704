package io.oneheap.agent.shipping;

import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ARRAYLENGTH;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.ICONST_M1;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IF_ICMPGE;
import static org.objectweb.asm.Opcodes.ILOAD;
import static org.objectweb.asm.Opcodes.ISTORE;

import io.oneheap.agent.classfile.Code;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Finds the methods that a speculation must not enter. It reads copies of different ages, and a
 * loop that ends for every true state may not end for those. Two shapes always end: an int that
 * counts up to a bound, and a walk with one of the JDK's iterators.
 */
final class EndlessLoops {
  private static final Set<String> ENDLESS_STREAMS = Set.of("iterate", "generate");

  private EndlessLoops() {}

  /** Takes a method that no pass has changed. */
  static boolean mayBeIn(MethodNode method) {
    InsnList code = method.instructions;
    for (AbstractInsnNode instruction : code) {
      if (makesEndlessStream(instruction)) {
        return true;
      }
      for (LabelNode target : targetsOf(instruction)) {
        if (code.indexOf(target) < code.indexOf(instruction)
            && !alwaysEnds(code, target, instruction)) {
          return true;
        }
      }
    }
    return method.name.equals("hasNext") || method.name.equals("tryAdvance");
  }

  static boolean makesEndlessStream(AbstractInsnNode instruction) {
    return instruction instanceof MethodInsnNode call
        && call.owner.startsWith("java/util/stream/")
        && ENDLESS_STREAMS.contains(call.name);
  }

  private static List<LabelNode> targetsOf(AbstractInsnNode instruction) {
    if (instruction instanceof JumpInsnNode jump) {
      return List.of(jump.label);
    } else if (instruction instanceof TableSwitchInsnNode table) {
      return with(table.labels, table.dflt);
    }
    return instruction instanceof LookupSwitchInsnNode lookup
        ? with(lookup.labels, lookup.dflt)
        : List.of();
  }

  private static List<LabelNode> with(List<LabelNode> labels, LabelNode another) {
    List<LabelNode> all = new ArrayList<>(labels);
    all.add(another);
    return all;
  }

  private static boolean alwaysEnds(InsnList code, LabelNode start, AbstractInsnNode back) {
    if (!(Code.firstReal(start) instanceof VarInsnNode first)) {
      return false;
    }
    AbstractInsnNode next = first.getNext();
    if (first.getOpcode() == ALOAD) {
      return next instanceof MethodInsnNode call
          && call.owner.equals("java/util/Iterator")
          && call.name.equals("hasNext")
          && leaves(code, call.getNext(), IFEQ, back)
          && Code.firstReal(call.getNext().getNext()) instanceof VarInsnNode again
          && again.var == first.var
          && again.getNext() instanceof MethodInsnNode step
          && step.name.equals("next");
    }
    while (isPartOfBound(next)) {
      next = next.getNext();
    }
    return first.getOpcode() == ILOAD
        && leaves(code, next, IF_ICMPGE, back)
        && back.getOpcode() == GOTO
        && back.getPrevious() instanceof IincInsnNode step
        && step.var == first.var
        && step.incr == 1
        && !isChanged(first.var, first, step);
  }

  /** None of these can take the counter from the stack. */
  private static boolean isPartOfBound(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    return (opcode >= ICONST_M1 && opcode <= ALOAD)
        || opcode == GETFIELD
        || opcode == GETSTATIC
        || opcode == ARRAYLENGTH
        || (instruction instanceof MethodInsnNode call && call.desc.startsWith("()"));
  }

  private static boolean leaves(
      InsnList code, @Nullable AbstractInsnNode test, int opcode, AbstractInsnNode back) {
    return test instanceof JumpInsnNode jump
        && jump.getOpcode() == opcode
        && code.indexOf(jump.label) > code.indexOf(back);
  }

  private static boolean isChanged(int variable, AbstractInsnNode from, AbstractInsnNode to) {
    for (AbstractInsnNode each = from; each != to; each = each.getNext()) {
      if ((each instanceof IincInsnNode step && step.var == variable)
          || (each instanceof VarInsnNode store
              && store.getOpcode() == ISTORE
              && store.var == variable)) {
        return true;
      }
    }
    return false;
  }
}
