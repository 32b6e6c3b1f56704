package io.oneheap.agent.application;

import static io.oneheap.runtime.sharing.MonitorNames.COPIES;
import static io.oneheap.runtime.sharing.MonitorNames.SERVICES;
import static io.oneheap.runtime.sharing.MonitorNames.VALUES;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNCHRONIZED;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.DOUBLE;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.LDC;
import static org.objectweb.asm.Opcodes.LONG;
import static org.objectweb.asm.Opcodes.MONITORENTER;

import io.oneheap.runtime.jvm.BlockCode;
import io.oneheap.runtime.jvm.OwnCode;
import io.oneheap.runtime.sharing.MonitorNames;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Decides, for each synchronized block and method of a class, the sorts of {@link MonitorNames} for
 * which it may take a shared lock. That depends on where its operand comes from.
 */
final class NamedStatements {
  /** For code outside the named packages, which takes none. */
  static final NamedStatements NONE = new NamedStatements();

  private static final int ALL = VALUES | COPIES | SERVICES;

  /** Follows a reference through variables and casts. */
  private static final class Origins extends SourceInterpreter {
    Origins() {
      super(ASM9);
    }

    @Override
    public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
      return new SourceValue(type.getSize(), new InsnNode(NOP));
    }

    @Override
    public SourceValue copyOperation(AbstractInsnNode step, SourceValue value) {
      return value;
    }

    @Override
    public SourceValue unaryOperation(AbstractInsnNode step, SourceValue value) {
      return step.getOpcode() == CHECKCAST ? value : super.unaryOperation(step, value);
    }
  }

  /** By a block's {@code monitorenter}, or by a synchronized method. */
  private final Map<Object, Integer> sorts = new HashMap<>();

  /** Likewise. */
  private final Map<Object, String> names = new HashMap<>();

  private final Map<Object, List<Integer>> inputs = new HashMap<>();

  private NamedStatements() {}

  /** Comes before any pass has changed the class. */
  static NamedStatements in(ClassNode node) {
    NamedStatements found = new NamedStatements();
    node.methods.forEach(method -> found.collect(node.name, method));
    return found;
  }

  private void collect(String owner, MethodNode method) {
    if ((method.access & (ACC_SYNCHRONIZED | ACC_STATIC)) == ACC_SYNCHRONIZED) {
      sorts.put(method, ALL);
      inputs.put(method, inputsOf(method).stream().filter(each -> each > 0).toList());
      names.put(method, BlockCode.nameOf(owner, method, BlockCode.WHOLE_METHOD));
    }
    int place = 0;
    @Nullable Frame<SourceValue>[] frames = null;
    for (AbstractInsnNode enter : method.instructions) {
      if (enter.getOpcode() == MONITORENTER) {
        frames = frames != null ? frames : analyze(owner, method);
        Frame<SourceValue> frame = frames[method.instructions.indexOf(enter)];
        inputs.put(enter, inputsOf(method));
        names.put(enter, BlockCode.nameOf(owner, method, place++));
        sorts.put(enter, frame == null ? 0 : sortsOf(frame.getStack(frame.getStackSize() - 1)));
      }
    }
  }

  private static @Nullable Frame<SourceValue>[] analyze(String owner, MethodNode method) {
    try {
      return new Analyzer<>(new Origins()).analyze(owner, method);
    } catch (AnalyzerException e) {
      throw new IllegalArgumentException("the code of " + method.name + " is not valid", e);
    }
  }

  private static int sortsOf(SourceValue operand) {
    return operand.insns.stream().mapToInt(NamedStatements::sortsFrom).reduce(0, (a, b) -> a | b);
  }

  private static int sortsFrom(AbstractInsnNode origin) {
    if (origin.getOpcode() == LDC) {
      return 0;
    } else if (origin.getOpcode() == GETSTATIC) {
      return SERVICES; // A value there is the node's own, as all statics are.
    }
    return origin instanceof MethodInsnNode call
            && call.owner.equals("java/lang/String")
            && call.name.equals("intern")
        ? VALUES
        : ALL;
  }

  /**
   * Takes a {@code monitorenter}. One that a pass has made is that of a synchronized method, or is
   * in a twin, which locks nothing unshared.
   */
  int sortsAt(MethodNode method, AbstractInsnNode enter) {
    return sorts.getOrDefault(enter, sorts.getOrDefault(method, 0));
  }

  /** Takes the same, and returns the name by which the runtime finds the statement's code. */
  String nameAt(MethodNode method, AbstractInsnNode enter) {
    return names.getOrDefault(enter, names.getOrDefault(method, ""));
  }

  /**
   * Takes the same. Returns the variables that may bring it a shared collection which its code does
   * not show: {@code this}, and the parameters of such types.
   */
  List<Integer> inputsAt(MethodNode method, AbstractInsnNode enter) {
    return inputs.getOrDefault(enter, inputs.getOrDefault(method, List.of())).stream()
        .filter(variable -> isInFrameBefore(enter, variable))
        .toList();
  }

  private static List<Integer> inputsOf(MethodNode method) {
    List<Integer> found = new ArrayList<>();
    int variable = (method.access & ACC_STATIC) == 0 ? 1 : 0;
    if (variable == 1 && !method.name.equals("<init>")) {
      found.add(0);
    }
    for (Type parameter : Type.getArgumentTypes(method.desc)) {
      if (BlockCode.isContainer(parameter.getDescriptor())) {
        found.add(variable);
      }
      variable += parameter.getSize();
    }
    found.removeIf(each -> OwnCode.stepsOf(method).anyMatch(step -> overwrites(step, each)));
    return found;
  }

  /** A long or a double also fills the next variable. */
  private static boolean overwrites(AbstractInsnNode step, int variable) {
    return step instanceof VarInsnNode store
        && store.getOpcode() > ALOAD
        && (store.var == variable || store.var == variable - 1);
  }

  /** A compiler may leave a variable out of its frames once that is no longer read. */
  private static boolean isInFrameBefore(AbstractInsnNode enter, int variable) {
    AbstractInsnNode step = enter;
    while (step != null && !(step instanceof FrameNode)) {
      step = step.getPrevious();
    }
    if (!(step instanceof FrameNode frame)) {
      return true;
    }
    int at = 0;
    for (Object type : Objects.requireNonNullElse(frame.local, List.of())) {
      if (at == variable) {
        return type instanceof String;
      }
      at += type.equals(LONG) || type.equals(DOUBLE) ? 2 : 1;
    }
    return false;
  }
}
