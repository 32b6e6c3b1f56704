package io.oneheap.agent.shipping;

import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.ICONST_1;
import static org.objectweb.asm.Opcodes.ISTORE;
import static org.objectweb.asm.Opcodes.MONITOREXIT;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Flow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Finds the {@link Block}s of one method. It leaves out any that a twin could not stand in for. */
final class BlockFinder {
  private final String owner;
  private final MethodNode method;
  private final Flow flow;
  private final BitSet[] live;

  BlockFinder(String owner, MethodNode method, Flow flow) {
    this.owner = owner;
    this.method = method;
    this.flow = flow;
    this.live = flow.liveVariables();
  }

  Optional<Block> from(int entry) {
    Types types = Types.before(entry, owner, method, flow).orElse(null);
    BitSet instructions = new BitSet();
    BitSet ends = new BitSet();
    if (types == null || types.stack().size() != 1 || !walk(entry, instructions, ends)) {
      return Optional.empty();
    }
    BitSet written = writtenIn(instructions);
    for (TryCatchBlockNode outer : flow.catchesOf(entry)) {
      if (live[flow.indexOf(outer.handler)].intersects(written)) {
        return Optional.empty(); // An exception brings no variables back.
      }
    }
    List<Block.Exit> exits = new ArrayList<>();
    Map<Integer, BitSet> outputsByEnd = new HashMap<>();
    for (int end = ends.nextSetBit(0); end >= 0; end = ends.nextSetBit(end + 1)) {
      Types after = Types.before(end + 1, owner, method, flow).orElse(null);
      if (after == null) {
        return Optional.empty();
      }
      BitSet outputs = (BitSet) live[end + 1].clone();
      outputs.and(written);
      outputsByEnd.put(end, outputs);
      exits.add(new Block.Exit(end, after, outputs));
    }
    BitSet inputs = flow.liveVariables(instructions, outputsByEnd)[entry];
    return Optional.of(new Block(entry, types, instructions, inputs, written, exits));
  }

  /** Collects a block's instructions and its normal ends. Returns false for an unknown shape. */
  private boolean walk(int entry, BitSet instructions, BitSet ends) {
    List<TryCatchBlockNode> outer = flow.catchesOf(entry);
    Deque<Integer> open = new ArrayDeque<>(List.of(entry));
    while (!open.isEmpty()) {
      int index = open.pop();
      if (index < entry || flow.returns(index)) {
        return false;
      } else if (instructions.get(index)) {
        continue;
      }
      instructions.set(index);
      if (flow.code[index].getOpcode() >= 0) {
        // What the twin lets through is thrown at the entry, so it must be caught there alike.
        List<TryCatchBlockNode> catches = flow.catchesOf(index);
        int inner = catches.size() - outer.size();
        if (inner < 0 || !areAlike(catches.subList(inner, catches.size()), outer)) {
          return false;
        }
        catches.subList(0, inner).forEach(range -> open.push(flow.indexOf(range.handler)));
      }
      if (Locking.leavesLockOf(flow.code[entry], flow.code[index]) && !rethrowsAfter(index)) {
        if (flow.code[index].getOpcode() != MONITOREXIT
            && flow.catchesOf(index).size() > outer.size()) {
          return false; // It may unlock inside a monitor, which a jump must not enter.
        }
        ends.set(index);
      } else {
        flow.successorsOf(index).forEach(open::push);
      }
    }
    return !ends.isEmpty()
        && outer.stream().noneMatch(o -> instructions.get(flow.indexOf(o.handler)));
  }

  /** A compiler splits one try statement into several ranges. */
  private static boolean areAlike(List<TryCatchBlockNode> some, List<TryCatchBlockNode> others) {
    return IntStream.range(0, some.size())
        .allMatch(
            i ->
                some.get(i).handler == others.get(i).handler
                    && Objects.equals(some.get(i).type, others.get(i).type));
  }

  private boolean rethrowsAfter(int index) {
    AbstractInsnNode next = Code.firstReal(flow.code[index].getNext());
    while (next != null
        && (next.getOpcode() == ALOAD
            || Code.isInlineMarker(next)
            || (next.getOpcode() == ICONST_1 && Code.isInlineMarker(next.getNext())))) {
      next = Code.firstReal(next.getNext());
    }
    return next != null && next.getOpcode() == ATHROW;
  }

  private BitSet writtenIn(BitSet instructions) {
    BitSet written = new BitSet();
    instructions.stream()
        .forEach(
            index -> {
              if (flow.code[index] instanceof VarInsnNode store && store.getOpcode() >= ISTORE) {
                written.set(store.var);
              } else if (flow.code[index] instanceof IincInsnNode increment) {
                written.set(increment.var);
              }
            });
    return written;
  }
}
