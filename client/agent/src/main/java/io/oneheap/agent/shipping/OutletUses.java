package io.oneheap.agent.shipping;

import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.POP;

import io.oneheap.agent.classfile.Code;
import io.oneheap.runtime.shipping.OutletType;
import io.oneheap.runtime.shipping.Traps;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * The statements of one method that read an {@linkplain OutletType outlet} from a field and only
 * call it, as {@code log.info(...)} does. A section gets a stand-in there, which it therefore
 * cannot keep, compare or pass on. The calls stay as they are, so that a logger still finds its
 * caller.
 */
final class OutletUses {
  private static final Type STRING = Type.getType(String.class);

  private final String owner;
  private final MethodNode method;

  /** The name of the field that each such statement reads. */
  private final Map<AbstractInsnNode, String> reads = new HashMap<>();

  private final Set<AbstractInsnNode> calls = new HashSet<>();

  /** Reads the method before any pass has put code between a field and its call. */
  OutletUses(String owner, MethodNode method, Checks checks) {
    this.owner = owner;
    this.method = method;
    for (AbstractInsnNode instruction : method.instructions) {
      String field = checks.outletReadBy(instruction);
      if (field != null) {
        reads.put(instruction, field);
      }
    }
    if (!reads.isEmpty()) {
      Map<AbstractInsnNode, MethodInsnNode> uses = findSoleUses();
      reads.keySet().removeIf(read -> !addChain(uses.get(read), uses));
    }
  }

  /** Returns the call on each instruction's result, where that is all that happens to it. */
  private Map<AbstractInsnNode, MethodInsnNode> findSoleUses() {
    Receivers receivers = new Receivers();
    try {
      new Analyzer<>(receivers).analyzeAndComputeMaxs(owner, sameCode());
    } catch (AnalyzerException e) {
      return Map.of(); // The statements then trap.
    }
    receivers.uses.keySet().removeAll(receivers.copied);
    return receivers.uses;
  }

  /** The analysis sets a method's limits, on which other passes rely. */
  private MethodNode sameCode() {
    MethodNode same = new MethodNode(method.access, method.name, method.desc, null, null);
    same.instructions = method.instructions;
    same.tryCatchBlocks = method.tryCatchBlocks;
    return same;
  }

  private boolean addChain(
      @Nullable MethodInsnNode call, Map<AbstractInsnNode, MethodInsnNode> uses) {
    OutletType type = call == null ? null : OutletType.named(call.owner);
    if (call == null || type == null || !type.records(call.name)) {
      return false;
    }
    boolean ends =
        !Code.isReference(Type.getReturnType(call.desc))
            || call.getNext().getOpcode() == POP
            || addChain(uses.get(call), uses);
    if (ends) {
      calls.add(call);
    }
    return ends;
  }

  /** Returns the check that an instruction needs, given the stand-ins. */
  @Nullable Check checkOf(AbstractInsnNode instruction, Checks checks) {
    if (instruction instanceof MethodInsnNode call && calls.contains(call)) {
      // A stream's stand-in is the JDK's own, which renders its arguments with no guard.
      boolean renders =
          OutletType.named(call.owner) == OutletType.STREAM
              && call.desc.contains(Code.OBJECT.getDescriptor());
      String hook = call.desc.contains("[") ? "formatting" : "printing";
      return renders ? new Check.Operands(hook, List.of(Type.getArgumentTypes(call.desc))) : null;
    }
    return reads.containsKey(instruction) ? null : checks.of(instruction);
  }

  void weaveStandIns() {
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      String field = reads.get(instruction);
      if (field != null) {
        weaveStandIn((FieldInsnNode) instruction, field);
      }
    }
  }

  private void weaveStandIn(FieldInsnNode read, String field) {
    method.instructions.insertBefore(
        read, new InsnNode(read.getOpcode() == GETFIELD ? DUP : ACONST_NULL));
    method.instructions.insert(
        read,
        Code.listOf(
            new LdcInsnNode(field),
            new LdcInsnNode(owner.replace('/', '.') + "." + method.name),
            Code.hook(Traps.class, "outlet", Code.OBJECT, Code.OBJECT, Code.OBJECT, STRING, STRING),
            new TypeInsnNode(CHECKCAST, Type.getType(read.desc).getInternalName())));
  }

  /** Finds the instruction that gave each call its receiver. */
  private static final class Receivers extends SourceInterpreter {
    final Map<AbstractInsnNode, MethodInsnNode> uses = new HashMap<>();
    final Set<AbstractInsnNode> copied = new HashSet<>();

    Receivers() {
      super(ASM9);
    }

    @Override
    public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
      copied.addAll(value.insns);
      return super.copyOperation(instruction, value);
    }

    @Override
    public SourceValue naryOperation(
        AbstractInsnNode instruction, List<? extends SourceValue> values) {
      if (instruction instanceof MethodInsnNode call && call.getOpcode() != INVOKESTATIC) {
        Set<AbstractInsnNode> sources = values.get(0).insns;
        for (AbstractInsnNode source : sources) {
          MethodInsnNode other = uses.put(source, call);
          if (sources.size() > 1 || (other != null && other != call)) {
            copied.add(source);
          }
        }
      }
      return super.naryOperation(instruction, values);
    }
  }
}
