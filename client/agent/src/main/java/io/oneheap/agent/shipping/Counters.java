package io.oneheap.agent.shipping;

import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.IADD;
import static org.objectweb.asm.Opcodes.ISUB;
import static org.objectweb.asm.Opcodes.LADD;
import static org.objectweb.asm.Opcodes.LSUB;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Marks each {@code x.field += amount} on an int or a long, where nothing else uses the old value
 * or the new. A speculation that only does that to a field need not know its value.
 */
final class Counters extends SourceInterpreter {
  private static final Set<Integer> SUMS = Set.of(IADD, ISUB, LADD, LSUB);

  /** The instructions whose results are duplicated or stored in a variable. */
  private final Set<AbstractInsnNode> copied = new HashSet<>();

  private Counters() {
    super(ASM9);
  }

  static void weave(String owner, MethodNode method) {
    List<FieldInsnNode> stores = new ArrayList<>();
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof FieldInsnNode store
          && store.getOpcode() == PUTFIELD
          && (store.desc.equals("I") || store.desc.equals("J"))
          && SUMS.contains(store.getPrevious().getOpcode())) {
        stores.add(store);
      }
    }
    if (stores.isEmpty() || method.name.startsWith("<")) {
      return;
    }
    Counters sources = new Counters();
    int reserved = method.maxLocals;
    try {
      @Nullable Frame<SourceValue>[] frames =
          new Analyzer<>(sources).analyzeAndComputeMaxs(owner, method);
      stores.removeIf(store -> !sources.isAddition(store, method, frames));
    } catch (AnalyzerException e) {
      return; // The fields then count as read, which is always right.
    } finally {
      method.maxLocals = Math.max(reserved, method.maxLocals);
    }
    for (FieldInsnNode store : stores) {
      method.instructions.insertBefore(store, GuardWeaver.hook("beginAddition"));
      method.instructions.insert(store, GuardWeaver.hook("endAddition"));
    }
  }

  @Override
  public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
    copied.addAll(value.insns);
    return super.copyOperation(instruction, value);
  }

  private boolean isAddition(
      FieldInsnNode store, MethodNode method, @Nullable Frame<SourceValue>[] frames) {
    Frame<SourceValue> atSum = frames[method.instructions.indexOf(store) - 1];
    if (atSum == null) {
      return false;
    }
    int receiver = atSum.getStackSize() - 3;
    Set<AbstractInsnNode> operand = atSum.getStack(receiver + 1).insns;
    if (operand.size() != 1
        || !(operand.iterator().next() instanceof FieldInsnNode load)
        || load.getOpcode() != GETFIELD
        || !(load.owner.equals(store.owner) && load.name.equals(store.name))
        || copied.contains(load)
        || !followsTwoOfOneObject(load)) {
      return false;
    }
    Frame<SourceValue> atLoad = frames[method.instructions.indexOf(load)];
    return atLoad != null
        && atLoad.getStackSize() == receiver + 2
        && atLoad.getStack(receiver).equals(atSum.getStack(receiver));
  }

  private static boolean followsTwoOfOneObject(AbstractInsnNode load) {
    AbstractInsnNode last = load.getPrevious();
    return last.getOpcode() == DUP
        || (last instanceof VarInsnNode second
            && last.getPrevious() instanceof VarInsnNode first
            && first.getOpcode() == ALOAD
            && first.var == second.var);
  }
}
