package io.oneheap.agent.classfile;

import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.ISTORE;
import static org.objectweb.asm.Opcodes.RETURN;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.VarInsnNode;

/** One method's control flow, as it was when this was made. Instructions go by their index. */
public final class Flow {
  public final AbstractInsnNode[] code;
  public final List<TryCatchBlockNode> ranges;

  private final Map<AbstractInsnNode, Integer> indexes = new HashMap<>();
  private final List<List<Integer>> successors = new ArrayList<>();
  private final List<List<TryCatchBlockNode>> catches = new ArrayList<>();

  public Flow(MethodNode method) {
    code = method.instructions.toArray();
    ranges = List.copyOf(method.tryCatchBlocks);
    for (int i = 0; i < code.length; i++) {
      indexes.put(code[i], i);
    }
    for (int i = 0; i < code.length; i++) {
      successors.add(findSuccessors(i));
      catches.add(code[i].getOpcode() < 0 ? List.of() : findCatches(i));
    }
  }

  public int indexOf(AbstractInsnNode instruction) {
    return Objects.requireNonNull(indexes.get(instruction));
  }

  /** Returns what can follow an instruction that does not throw. */
  public List<Integer> successorsOf(int index) {
    return successors.get(index);
  }

  /** Returns the catch clauses that an exception could reach, innermost first. */
  public List<TryCatchBlockNode> catchesOf(int index) {
    return catches.get(index);
  }

  private List<Integer> findSuccessors(int index) {
    AbstractInsnNode instruction = code[index];
    int opcode = instruction.getOpcode();
    List<Integer> next = new ArrayList<>(2);
    if (instruction instanceof TableSwitchInsnNode table) {
      next.add(indexOf(table.dflt));
      table.labels.forEach(label -> next.add(indexOf(label)));
    } else if (instruction instanceof LookupSwitchInsnNode table) {
      next.add(indexOf(table.dflt));
      table.labels.forEach(label -> next.add(indexOf(label)));
    } else if (opcode != GOTO && opcode != ATHROW && !returns(index) && index + 1 < code.length) {
      next.add(index + 1);
    }
    if (instruction instanceof JumpInsnNode jump) {
      next.add(indexOf(jump.label));
    }
    return next;
  }

  public boolean returns(int index) {
    return code[index].getOpcode() >= IRETURN && code[index].getOpcode() <= RETURN;
  }

  private List<TryCatchBlockNode> findCatches(int index) {
    List<TryCatchBlockNode> found = new ArrayList<>(2);
    for (TryCatchBlockNode range : ranges) {
      if (indexOf(range.start) < index && index < indexOf(range.end)) {
        found.add(range);
      }
    }
    return found;
  }

  /** Returns what can run from an instruction on. It goes past none that matches {@code last}. */
  public BitSet reachedFrom(int first, Predicate<AbstractInsnNode> last) {
    BitSet reached = new BitSet();
    for (Deque<Integer> due = new ArrayDeque<>(List.of(first)); !due.isEmpty(); ) {
      int index = due.pop();
      if (!reached.get(index) && !last.test(code[index])) {
        due.addAll(successorsOf(index));
        catchesOf(index).forEach(range -> due.add(indexOf(range.handler)));
      }
      reached.set(index);
    }
    return reached;
  }

  /** Returns the variables that may be read before they are set again, at each instruction. */
  public BitSet[] liveVariables() {
    BitSet everything = new BitSet();
    everything.set(0, code.length);
    return liveVariables(everything, Map.of());
  }

  /**
   * Does the same for a part of the method.
   *
   * @param exits what is live after each instruction at which the part ends
   */
  public BitSet[] liveVariables(BitSet part, Map<Integer, BitSet> exits) {
    BitSet[] live = new BitSet[code.length];
    Arrays.setAll(live, any -> new BitSet());
    for (boolean changed = true; changed; ) {
      changed = false;
      for (int i = part.length() - 1; i >= 0; i = part.previousSetBit(i - 1)) {
        BitSet now = new BitSet();
        if (exits.containsKey(i)) {
          now.or(exits.get(i));
        } else {
          successorsOf(i).forEach(next -> now.or(live[next]));
        }
        if (code[i] instanceof VarInsnNode access) {
          now.set(access.var, access.getOpcode() < ISTORE);
        } else if (code[i] instanceof IincInsnNode increment) {
          now.set(increment.var);
        }
        catchesOf(i).forEach(range -> now.or(live[indexOf(range.handler)]));
        changed |= !now.equals(live[i]);
        live[i] = now;
      }
    }
    return live;
  }
}
