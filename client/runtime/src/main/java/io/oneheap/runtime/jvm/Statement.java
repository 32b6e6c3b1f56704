package io.oneheap.runtime.jvm;

import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DCONST_0;
import static org.objectweb.asm.Opcodes.FCONST_0;
import static org.objectweb.asm.Opcodes.I2L;
import static org.objectweb.asm.Opcodes.I2S;
import static org.objectweb.asm.Opcodes.IAND;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.LCONST_0;
import static org.objectweb.asm.Opcodes.LDC;
import static org.objectweb.asm.Opcodes.LOOKUPSWITCH;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.RETURN;
import static org.objectweb.asm.Opcodes.TABLESWITCH;

import io.oneheap.runtime.jvm.Initializer.Argument;
import io.oneheap.runtime.jvm.Initializer.None;
import io.oneheap.runtime.jvm.Initializer.Unknown;
import java.lang.reflect.Field;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/** A store to a field of {@code this}, or a call on it, with the code that makes its operands. */
final class Statement {
  static final Unknown WORKED_OUT = new Unknown("a constructor works its value out");

  private static final Set<Integer> DEFAULTS =
      Set.of(ACONST_NULL, ICONST_0, LCONST_0, FCONST_0, DCONST_0);
  private static final Set<Integer> MAY_SKIP = Set.of(RETURN, TABLESWITCH, LOOKUPSWITCH);
  private static final Set<String> NULL_CHECKS =
      Set.of("requireNonNull", "checkNotNull", "checkNotNullParameter");
  private static final Pattern BOXING =
      Pattern.compile("java/lang/(?!String)\\w+\\.(valueOf\\(.\\)|[a-z]+Value\\(\\))");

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

  static Frame<SourceValue>[] framesOf(String owner, MethodNode method) {
    try {
      return new Analyzer<>(new SourceInterpreter()).analyze(owner, method);
    } catch (AnalyzerException e) {
      throw new LinkageError("cannot follow " + owner + "." + method.name, e);
    }
  }

  /** Returns the steps before one, from where the stack was last empty. */
  static List<AbstractInsnNode> leadingTo(AbstractInsnNode last, String owner, MethodNode method) {
    Frame<SourceValue>[] frames = framesOf(owner, method);
    int end = method.instructions.indexOf(last);
    int start = end;
    while (frames[start] == null || frames[start].getStackSize() > 0) {
      start--;
    }
    return OwnCode.stepsOf(method).toList().subList(start, end);
  }

  boolean mayBeSkipped() {
    InsnList code = method.instructions;
    return method.tryCatchBlocks.stream()
            .anyMatch(it -> code.indexOf(it.start) < end && code.indexOf(it.handler) > end)
        || steps.subList(0, start).stream().anyMatch(step -> mayPass(step, end));
  }

  /** Returns what an operand would give a field. The first after {@code this} is number 0. */
  Initializer operand(int number, Field field) {
    if (steps.subList(start, end).stream().anyMatch(step -> MAY_SKIP.contains(step.getOpcode()))) {
      return WORKED_OUT;
    }
    Initializer value = judge(steps.subList(startOf(number), startOf(number + 1)), field);
    if (value instanceof Argument argument) {
      for (int at = start - 1; at >= 0; at--) {
        if (argument.variable() == variableSetBy(steps.get(at))) {
          return method.desc.endsWith("/DefaultConstructorMarker;)V")
              ? kotlinsDefault(at, field)
              : WORKED_OUT;
        }
      }
    }
    return value;
  }

  /** An operand begins where the stack last held only what lies beneath it, outside any branch. */
  private int startOf(int operand) {
    int at = end;
    while (at > start + 1
        && (frames[at] == null || frames[at].getStackSize() > 1 + operand || isInBranch(at))) {
      at--;
    }
    // Kotlin fills an array in a variable first.
    return operand == 0 ? start + 1 : at;
  }

  private boolean isInBranch(int at) {
    return steps.subList(start, at).stream().anyMatch(step -> mayPass(step, at));
  }

  private boolean mayPass(AbstractInsnNode step, int place) {
    return step instanceof JumpInsnNode jump
        ? method.instructions.indexOf(jump.label) > place
        : MAY_SKIP.contains(step.getOpcode());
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
    if (code.isEmpty() || branches(code)) {
      return WORKED_OUT;
    } else if (inputs.isEmpty()) {
      return code.size() == 1 && DEFAULTS.contains(code.get(0).getOpcode())
          ? new None()
          : new Expression(host, field, code);
    }
    int firstLocal = Type.getArgumentsAndReturnSizes(method.desc) >> 2;
    if (code.get(0) instanceof VarInsnNode load && load.var > 0 && load.var < firstLocal) {
      List<AbstractInsnNode> rest = code.stream().skip(1).filter(step -> !isCheck(step)).toList();
      if (rest.stream().allMatch(Statement::converts)
          || (rest.size() == 1 && gets(rest.get(0), field))) {
        return new Argument(load.var, !rest.isEmpty(), reuses(load.var));
      }
    }
    return WORKED_OUT;
  }

  /** Tells whether the method does more with a variable than check it, and use it once. */
  private boolean reuses(int variable) {
    return steps.stream()
            .filter(step -> step.getOpcode() == ALOAD && ((VarInsnNode) step).var == variable)
            .filter(load -> !isOnlyChecked(load))
            .count()
        > 1;
  }

  private static boolean isOnlyChecked(AbstractInsnNode load) {
    AbstractInsnNode last = load;
    while (isCheck(last.getNext())) {
      last = last.getNext();
    }
    return last.getNext().getOpcode() == POP
        || (last instanceof MethodInsnNode call && call.desc.endsWith("V"));
  }

  /** Tells whether a step is a cast, a check for null or the message of one. */
  private static boolean isCheck(AbstractInsnNode step) {
    AbstractInsnNode next = step.getOpcode() == LDC ? step.getNext() : step;
    return step.getOpcode() == CHECKCAST
        || (next instanceof MethodInsnNode call && NULL_CHECKS.contains(call.name));
  }

  /** Tells whether a step widens, narrows, boxes or unboxes a primitive. */
  private static boolean converts(AbstractInsnNode step) {
    return step instanceof MethodInsnNode call
        ? BOXING.matcher(call.owner + "." + call.name + call.desc).lookingAt()
        : step.getOpcode() >= I2L && step.getOpcode() <= I2S;
  }

  private boolean gets(AbstractInsnNode step, Field field) {
    String owner = Type.getInternalName(host);
    if (step instanceof MethodInsnNode call) {
      return call.owner.equals(owner)
          && call.name.matches("(?i)(get|is)?" + Pattern.quote(field.getName()));
    }
    return step instanceof FieldInsnNode use
        && use.owner.equals(owner)
        && use.name.equals(field.getName());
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
