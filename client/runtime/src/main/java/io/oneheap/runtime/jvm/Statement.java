package io.oneheap.runtime.jvm;

import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.DCONST_0;
import static org.objectweb.asm.Opcodes.FCONST_0;
import static org.objectweb.asm.Opcodes.IAND;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.LCONST_0;
import static org.objectweb.asm.Opcodes.LOOKUPSWITCH;
import static org.objectweb.asm.Opcodes.RETURN;
import static org.objectweb.asm.Opcodes.TABLESWITCH;

import io.oneheap.runtime.jvm.Initializer.Argument;
import io.oneheap.runtime.jvm.Initializer.None;
import io.oneheap.runtime.jvm.Initializer.Unknown;
import java.lang.reflect.Field;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceValue;

/** A store to a field of {@code this}, or a call on it, with the code that makes its operands. */
final class Statement {
  static final Unknown WORKED_OUT = new Unknown("a constructor works its value out");

  private static final Set<Integer> DEFAULTS =
      Set.of(ACONST_NULL, ICONST_0, LCONST_0, FCONST_0, DCONST_0);
  private static final Set<Integer> MAY_SKIP = Set.of(RETURN, TABLESWITCH, LOOKUPSWITCH);

  private final Class<?> host;
  private final MethodNode method;
  private final List<AbstractInsnNode> steps;
  private final Frame<SourceValue>[] frames;

  /** The places of the load of {@code this}, and of the store or the call. */
  private final int start;

  private final int end;

  private Statement(
      Class<?> host, MethodNode method, Frame<SourceValue>[] frames, int start, int end) {
    this.host = host;
    this.method = method;
    this.steps = OwnCode.stepsOf(method).toList();
    this.frames = frames;
    this.start = start;
    this.end = end;
  }

  /** Returns null if the step is on another object, or is part of a larger expression. */
  static @Nullable Statement endingAt(
      AbstractInsnNode last, Class<?> host, MethodNode method, Frame<SourceValue>[] frames) {
    int end = method.instructions.indexOf(last);
    int operands = last instanceof MethodInsnNode call ? Type.getArgumentCount(call.desc) : 1;
    if (frames[end] == null || frames[end].getStackSize() != 1 + operands) {
      return null;
    }
    List<AbstractInsnNode> sources = List.copyOf(frames[end].getStack(0).insns);
    return sources.size() == 1 && sources.get(0) instanceof VarInsnNode load && load.var == 0
        ? new Statement(host, method, frames, method.instructions.indexOf(load), end)
        : null;
  }

  boolean mayBeSkipped() {
    return steps.subList(0, start).stream()
        .anyMatch(
            step ->
                step instanceof JumpInsnNode jump
                    ? method.instructions.indexOf(jump.label) > end
                    : MAY_SKIP.contains(step.getOpcode()));
  }

  /** Returns what an operand would give a field. The first after {@code this} is number 0. */
  Initializer operand(int number, Field field) {
    List<AbstractInsnNode> whole = steps.subList(start + 1, end);
    if (branches(whole)) {
      return judge(whole, field);
    }
    Initializer value = judge(steps.subList(startOf(number), startOf(number + 1)), field);
    if (value instanceof Argument argument) {
      for (int at = start - 1; at >= 0; at--) {
        if (argument.variables().contains(variableSetBy(steps.get(at)))) {
          return method.desc.endsWith("/DefaultConstructorMarker;)V")
              ? kotlinsDefault(at, field)
              : new Argument(argument.variables(), false);
        }
      }
    }
    return value;
  }

  /** An operand begins where the stack last held only what lies beneath it. */
  private int startOf(int operand) {
    int at = end;
    while (frames[at].getStackSize() > 1 + operand) {
      at--;
    }
    // Kotlin fills an array in a variable first.
    return operand == 0 ? start + 1 : at;
  }

  /** Kotlin tests a bit for each omitted argument, and stores the default in its parameter. */
  private Initializer kotlinsDefault(int store, Field field) {
    int test = store;
    while (test > 0
        && !(steps.get(test).getOpcode() == IFEQ && steps.get(test - 1).getOpcode() == IAND)) {
      test--;
    }
    Initializer value = test == 0 ? WORKED_OUT : judge(steps.subList(test + 1, store), field);
    return value instanceof Argument ? WORKED_OUT : value;
  }

  private Initializer judge(List<AbstractInsnNode> span, Field field) {
    List<AbstractInsnNode> code = span.stream().filter(step -> step.getOpcode() >= 0).toList();
    Set<Integer> own = new HashSet<>();
    Set<Integer> inputs = new HashSet<>();
    for (AbstractInsnNode step : code) {
      own.add(variableSetBy(step));
      if (step instanceof VarInsnNode use && !own.contains(use.var)) {
        inputs.add(use.var);
      }
    }
    if (inputs.isEmpty() && !branches(code)) {
      return code.size() == 1 && DEFAULTS.contains(code.get(0).getOpcode())
          ? new None()
          : new Expression(host, field, code);
    }
    int firstLocal = Type.getArgumentsAndReturnSizes(method.desc) >> 2;
    inputs.removeIf(variable -> variable == 0 || variable >= firstLocal);
    return inputs.isEmpty() ? WORKED_OUT : new Argument(inputs, code.size() == 1);
  }

  private static int variableSetBy(AbstractInsnNode step) {
    if (step instanceof IincInsnNode increment) {
      return increment.var;
    }
    return step instanceof VarInsnNode use && use.getOpcode() > ALOAD ? use.var : -1;
  }

  private static boolean branches(List<AbstractInsnNode> code) {
    return code.stream()
        .anyMatch(step -> step instanceof JumpInsnNode || MAY_SKIP.contains(step.getOpcode()));
  }
}
