package io.oneheap.runtime.jvm;

import static org.objectweb.asm.Opcodes.AALOAD;
import static org.objectweb.asm.Opcodes.AASTORE;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.PUTSTATIC;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/** Finds the steps that make another step's operands, looking through variables. For one thread. */
final class Origins {
  /** Stands for the step that makes a parameter, or {@code this}. */
  static final class Parameter extends VarInsnNode {
    final Type type;

    Parameter(int variable, Type type) {
      super(ALOAD, variable);
      this.type = type;
    }
  }

  private static final class Tracer extends SourceInterpreter {
    Tracer() {
      super(ASM9);
    }

    @Override
    public SourceValue newParameterValue(boolean isInstanceMethod, int variable, Type type) {
      return new SourceValue(type.getSize(), new Parameter(variable, type));
    }

    @Override
    public SourceValue copyOperation(AbstractInsnNode step, SourceValue value) {
      return value;
    }
  }

  private final Function<String, OwnCode> lineages;
  private final Map<MethodNode, Frame<SourceValue>[]> frames = new HashMap<>();

  Origins(Function<String, OwnCode> lineages) {
    this.lineages = lineages;
  }

  /**
   * Returns the makers of each operand that a step passes on, keeps or casts, from the receiver on.
   * Dead code has none.
   */
  List<Set<AbstractInsnNode>> ofOperands(MethodNode method, AbstractInsnNode step) {
    Frame<SourceValue> frame =
        frames.computeIfAbsent(method, Origins::trace)[method.instructions.indexOf(step)];
    List<Set<AbstractInsnNode>> operands = new ArrayList<>();
    for (int depth = frame == null ? 0 : countOperands(step); depth > 0; depth--) {
      operands.add(frame.getStack(frame.getStackSize() - depth).insns);
    }
    return operands;
  }

  /**
   * Returns what an operand is made of: its makers, and theirs in turn for a cast, a call of the
   * JDK's or a final static. The last are replaced by theirs.
   */
  Set<AbstractInsnNode> partsOf(MethodNode method, Set<AbstractInsnNode> operand) {
    Set<AbstractInsnNode> parts = new HashSet<>();
    Set<AbstractInsnNode> seen = new HashSet<>();
    operand.forEach(maker -> addParts(method, maker, parts, seen));
    return parts;
  }

  private void addParts(
      MethodNode method,
      AbstractInsnNode step,
      Set<AbstractInsnNode> parts,
      Set<AbstractInsnNode> seen) {
    if (!seen.add(step)) {
      return;
    } else if (step instanceof FieldInsnNode read && isFinalStatic(read)) {
      for (MethodNode each : lineages.apply(read.owner).methods().toList()) {
        OwnCode.stepsOf(each)
            .filter(
                it -> it.getOpcode() == PUTSTATIC && read.name.equals(((FieldInsnNode) it).name))
            .flatMap(store -> ofOperands(each, store).stream().flatMap(Set::stream))
            .forEach(maker -> addParts(each, maker, parts, seen));
      }
      return;
    }
    parts.add(step);
    if (step.getOpcode() == CHECKCAST
        || (step instanceof MethodInsnNode call && call.owner.startsWith("java/"))) {
      ofOperands(method, step).stream()
          .flatMap(Set::stream)
          .forEach(maker -> addParts(method, maker, parts, seen));
    }
  }

  private boolean isFinalStatic(FieldInsnNode read) {
    return read.getOpcode() == GETSTATIC
        && Installation.get().packages().contain(read.owner)
        && lineages.apply(read.owner).classes().stream()
            .flatMap(each -> each.fields.stream())
            .anyMatch(field -> field.name.equals(read.name) && (field.access & ACC_FINAL) != 0);
  }

  private static int countOperands(AbstractInsnNode step) {
    if (step instanceof MethodInsnNode call) {
      return Type.getArgumentCount(call.desc) + (call.getOpcode() == INVOKESTATIC ? 0 : 1);
    } else if (step instanceof InvokeDynamicInsnNode lambda) {
      return Type.getArgumentCount(lambda.desc);
    }
    return switch (step.getOpcode()) {
      case AASTORE -> 3;
      case PUTFIELD, PUTSTATIC, ARETURN, CHECKCAST -> 1;
      case AALOAD -> 2;
      default -> 0;
    };
  }

  private static Frame<SourceValue>[] trace(MethodNode method) {
    try {
      return new Analyzer<>(new Tracer()).analyze("java/lang/Object", method);
    } catch (AnalyzerException e) {
      throw new LinkageError("cannot follow " + method.name, e);
    }
  }
}
