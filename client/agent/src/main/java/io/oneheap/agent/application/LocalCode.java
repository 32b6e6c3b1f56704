package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.AASTORE;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ANEWARRAY;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.H_INVOKESTATIC;
import static org.objectweb.asm.Opcodes.IALOAD;
import static org.objectweb.asm.Opcodes.IASTORE;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.NEWARRAY;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.PUTSTATIC;
import static org.objectweb.asm.Opcodes.SALOAD;
import static org.objectweb.asm.Opcodes.SASTORE;

import io.oneheap.agent.application.Sources.Kind;
import io.oneheap.agent.application.Sources.Source;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Frame;

/**
 * Finds the code of one class that can be seen to touch nothing shared, given that {@code this} is
 * unshared. It uses only fields of {@code this}, statics, values, and containers that the class
 * keeps to itself. Whatever cannot be followed counts as shared. For one thread.
 */
final class LocalCode {
  /** The calls that use nothing but their arguments, a clock or chance. */
  private static final Pattern COMPUTING =
      Pattern.compile(
          Sources.VALUES.pattern()
              + "\\..*|java/lang/(Math\\..*|Enum\\..*|System\\.(nanoTime|currentTimeMillis)"
              + "|Thread\\.(sleep|currentThread|interrupt)|\\w+(Exception|Error)\\.<init>)"
              + "|java/util/((Arrays|concurrent/ThreadLocalRandom)\\..*|(List|Set|Map)\\.copyOf)");

  /** The calls that decide nothing, whatever they are given. */
  private static final Pattern HARMLESS =
      Pattern.compile(
          "(org/slf4j/Logger|org/apache/commons/logging/Log|java/util/logging/Logger"
              + "|kotlin/jvm/internal/InlineMarker)\\..*|kotlin/jvm/internal/Intrinsics\\.check.*"
              + "|java/util/Objects\\.requireNonNull|java/lang/Object\\.wait");

  private final ClassNode node;
  private final Map<MethodNode, @Nullable Frame<BasicValue>[]> frames = new HashMap<>();
  private final Map<String, Boolean> keptFields = new HashMap<>();

  LocalCode(ClassNode node) {
    this.node = node;
  }

  /** Returns what an instruction finds on top of the stack. */
  Source operandOf(MethodNode method, AbstractInsnNode step) {
    Frame<BasicValue> frame = framesOf(method)[method.instructions.indexOf(step)];
    return frame == null ? new Source(Kind.UNKNOWN) : operands(frame, 1).get(0);
  }

  /**
   * Tells whether these instructions of a method, and all that they call, are local.
   *
   * @param mayNotify whether {@code notify} is, since no waiter looks at anything shared
   */
  boolean covers(MethodNode method, IntStream indexes, boolean mayNotify) {
    return new Walk(mayNotify).covers(method, indexes);
  }

  private final class Walk {
    private final Set<MethodNode> entered = new HashSet<>();
    private final boolean mayNotify;

    Walk(boolean mayNotify) {
      this.mayNotify = mayNotify;
    }

    boolean covers(MethodNode method, IntStream indexes) {
      @Nullable Frame<BasicValue>[] all = framesOf(method);
      return indexes.allMatch(i -> all[i] == null || isLocal(method.instructions.get(i), all[i]));
    }

    private boolean isLocal(AbstractInsnNode step, Frame<BasicValue> frame) {
      int opcode = step.getOpcode();
      if (step instanceof MethodInsnNode call) {
        return isLocal(call, operands(frame, operandCountOf(call)));
      } else if (step instanceof InvokeDynamicInsnNode call) {
        return isLocal(call, operands(frame, Type.getArgumentCount(call.desc)));
      } else if (opcode == GETFIELD || opcode == PUTFIELD) {
        return operands(frame, opcode == GETFIELD ? 1 : 2).get(0).kind == Kind.THIS;
      } else if (opcode >= IALOAD && opcode <= SALOAD) {
        return isKept(operands(frame, 2).get(0));
      }
      return opcode < IASTORE || opcode > SASTORE || isKept(operands(frame, 3).get(0));
    }

    private boolean isLocal(MethodInsnNode call, List<Source> operands) {
      String name = call.owner + "." + call.name;
      boolean isStatic = call.getOpcode() == INVOKESTATIC;
      if (call.name.startsWith("notify") && call.owner.equals("java/lang/Object")) {
        return mayNotify;
      } else if (HARMLESS.matcher(name).matches()) {
        return true;
      } else if (call.owner.equals(node.name)) {
        return (isStatic || operands.get(0).kind == Kind.THIS) && enter(call.name, call.desc);
      }
      List<Source> arguments = operands.subList(isStatic ? 0 : 1, operands.size());
      if (COMPUTING.matcher(name).matches()) {
        return arguments.stream().allMatch(LocalCode.this::isPlain);
      } else if (isStatic || !isKept(operands.get(0))) {
        return false;
      }
      // A collection only holds its keys and elements, but looks inside any other argument.
      Type[] types = Type.getArgumentTypes(call.desc);
      boolean holds = call.owner.startsWith("java/util/");
      return IntStream.range(0, types.length)
          .allMatch(
              i ->
                  isPlain(arguments.get(i))
                      || (holds && types[i].getClassName().equals("java.lang.Object")));
    }

    private boolean isLocal(InvokeDynamicInsnNode call, List<Source> operands) {
      if (isConcatenation(call)) {
        return operands.stream().allMatch(LocalCode.this::isPlain);
      } else if (!call.bsm.getOwner().equals("java/lang/invoke/LambdaMetafactory")) {
        return false;
      }
      Handle body = (Handle) call.bsmArgs[1];
      if (!body.getOwner().equals(node.name)) {
        return Sources.VALUES.matcher(body.getOwner()).matches() && !body.getDesc().contains("L");
      }
      boolean isOnThis = !operands.isEmpty() && operands.get(0).kind == Kind.THIS;
      return (body.getTag() == H_INVOKESTATIC || isOnThis) && enter(body.getName(), body.getDesc());
    }

    /** A subclass could override any other method. */
    private boolean enter(String name, String descriptor) {
      for (MethodNode method : node.methods) {
        if (method.name.equals(name) && method.desc.equals(descriptor)) {
          int size = method.instructions.size();
          boolean isExact =
              (method.access & (ACC_PRIVATE | ACC_STATIC | ACC_FINAL)) != 0
                  || (node.access & ACC_FINAL) != 0;
          return isExact
              && size > 0
              && (!entered.add(method) || covers(method, IntStream.range(0, size)));
        }
      }
      return false;
    }
  }

  private static boolean isConcatenation(InvokeDynamicInsnNode call) {
    return call.bsm.getOwner().equals("java/lang/invoke/StringConcatFactory");
  }

  private boolean isPlain(Source source) {
    return source.isValue || isKept(source);
  }

  private boolean isKept(Source source) {
    return switch (source.kind) {
      case MADE -> true;
      case FIELD, STATIC_FIELD, VIEW -> keptFields.computeIfAbsent(source.field, this::isKeptField);
      default -> false;
    };
  }

  /** Tells whether a field only ever holds new containers, which the class gives to nobody. */
  private boolean isKeptField(String name) {
    if (node.fields.stream().noneMatch(field -> field.name.equals(name) && isSetOnlyHere(field))) {
      return false;
    }
    for (MethodNode method : node.methods) {
      if (mentions(method, name)) {
        @Nullable Frame<BasicValue>[] all = framesOf(method);
        for (int i = 0; i < all.length; i++) {
          if (all[i] != null && exposes(method.instructions.get(i), all[i], name)) {
            return false;
          }
        }
      }
    }
    return true;
  }

  /** A framework may set a field that has an annotation, and a nested class any other. */
  private boolean isSetOnlyHere(FieldNode field) {
    return (field.access & ACC_PRIVATE) != 0
        && field.visibleAnnotations == null
        && ((field.access & ACC_FINAL) != 0
            || (node.nestMembers == null && node.nestHostClass == null));
  }

  private boolean mentions(MethodNode method, String field) {
    for (AbstractInsnNode step : method.instructions) {
      if (isAccessOf(step, field)) {
        return true;
      }
    }
    return false;
  }

  private boolean isAccessOf(AbstractInsnNode step, String field) {
    return step instanceof FieldInsnNode access
        && access.owner.equals(node.name)
        && access.name.equals(field);
  }

  /** Tells whether an instruction hands on a field's content, or puts another's object there. */
  private boolean exposes(AbstractInsnNode step, Frame<BasicValue> frame, String field) {
    int opcode = step.getOpcode();
    int handedOn = 0;
    if (opcode == PUTFIELD || opcode == PUTSTATIC) {
      if (isAccessOf(step, field)) {
        return !followsCreation(step);
      }
      handedOn = 1;
    } else if (opcode == ARETURN || opcode == AASTORE) {
      handedOn = 1;
    } else if (step instanceof InvokeDynamicInsnNode call && !isConcatenation(call)) {
      handedOn = Type.getArgumentCount(call.desc);
    } else if (step instanceof MethodInsnNode call && !copies(call)) {
      handedOn = Type.getArgumentCount(call.desc);
    }
    return operands(frame, handedOn).stream().anyMatch(source -> source.field.equals(field));
  }

  private static boolean copies(MethodInsnNode call) {
    return call.owner.startsWith("java/util/")
        && (call.name.equals("copyOf")
            || call.name.equals("fill")
            || (call.name.equals("<init>") && !call.desc.contains("Ljava/lang/Object;")));
  }

  /** A frame in between would mark a jump, which may bring another object. */
  private static boolean followsCreation(AbstractInsnNode store) {
    AbstractInsnNode before = store.getPrevious();
    while (before instanceof LabelNode || before instanceof LineNumberNode) {
      before = before.getPrevious();
    }
    int opcode = before.getOpcode();
    return before instanceof MethodInsnNode call
        ? call.name.equals("<init>") && Sources.CONTAINERS.matcher(call.owner).matches()
        : opcode == NEWARRAY || opcode == ANEWARRAY || opcode == ACONST_NULL;
  }

  private static int operandCountOf(MethodInsnNode call) {
    return Type.getArgumentCount(call.desc) + (call.getOpcode() == INVOKESTATIC ? 0 : 1);
  }

  private static List<Source> operands(Frame<BasicValue> frame, int count) {
    return IntStream.range(frame.getStackSize() - count, frame.getStackSize())
        .mapToObj(i -> Source.of(frame.getStack(i)))
        .toList();
  }

  /** An instruction that cannot be reached has none. */
  private @Nullable Frame<BasicValue>[] framesOf(MethodNode method) {
    return frames.computeIfAbsent(method, this::analyze);
  }

  private @Nullable Frame<BasicValue>[] analyze(MethodNode method) {
    try {
      return new Analyzer<>(new Sources(node.name)).analyze(node.name, method);
    } catch (AnalyzerException e) {
      throw new IllegalArgumentException("the code of " + method.name + " is not valid", e);
    }
  }
}
