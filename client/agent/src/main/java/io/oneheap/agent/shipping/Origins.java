package io.oneheap.agent.shipping;

import io.oneheap.agent.classfile.Code;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.BasicValue;

/** Follows where each reference in a method comes from, for a {@link ReadOnlyProof}. */
final class Origins extends BasicInterpreter {
  /** The path of a method's receiver. */
  static final String THIS = "this";

  /** The methods of the JDK's collections and locks that give another view of the same. */
  static final Set<String> VIEWING =
      Set.of("iterator", "keySet", "values", "readLock", "writeLock");

  private static final Pattern VALUE_CLASSES =
      Pattern.compile(
          "java/(lang/(String|Integer|Long|Short|Byte|Character|Boolean|Double|Float)"
              + "|util/(Locale|UUID)|(math|time)/\\w+)");

  private static final String BUILDER = "java/lang/StringBuilder";

  enum Kind {
    /** A string, a number or the like, or a new builder or array that is given only those. */
    VALUE,
    /** Any other object that the method has made. */
    MADE,
    /** Just the object at the path. */
    EXACT,
    /** One of the JDK's views of the object at the path. */
    VIEW,
    /** Something that the object at the path leads to. */
    INSIDE,
    UNKNOWN
  }

  /** A path is a source of references, and then a class and a name for each field that follows. */
  static final class Origin extends BasicValue {
    static final Origin VALUE = new Origin(Kind.VALUE, "");
    static final Origin UNKNOWN = new Origin(Kind.UNKNOWN, "");

    final Kind kind;
    final String path;

    Origin(Kind kind, String path) {
      super(Code.OBJECT);
      this.kind = kind;
      this.path = path;
    }

    /** Where two origins meet, the analysis leaves a value with no type. */
    static Origin of(BasicValue value) {
      if (value instanceof Origin origin) {
        return origin;
      }
      return value.getType() == null ? UNKNOWN : VALUE;
    }

    Origin derive(Kind next) {
      return path.isEmpty() ? UNKNOWN : new Origin(kind == Kind.INSIDE ? kind : next, path);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Origin origin && kind == origin.kind && path.equals(origin.path);
    }

    @Override
    public int hashCode() {
      return Objects.hash(kind, path);
    }
  }

  private final List<Origin> arguments;
  private int parameters;

  /** Takes the origins of the receiver and the arguments, or none if the caller is unknown. */
  Origins(List<Origin> arguments) {
    super(ASM9);
    this.arguments = arguments;
  }

  static boolean isValue(Type type) {
    return !Code.isReference(type) || VALUE_CLASSES.matcher(type.getInternalName()).matches();
  }

  @Override
  public @Nullable BasicValue newValue(@Nullable Type type) {
    return type != null && Code.isReference(type)
        ? unlessValue(type, Origin.UNKNOWN)
        : super.newValue(type);
  }

  @Override
  public BasicValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
    String path = isInstanceMethod && local == 0 ? THIS : "parameter" + local;
    return unlessValue(
        type, arguments.isEmpty() ? new Origin(Kind.EXACT, path) : arguments.get(parameters++));
  }

  @Override
  public BasicValue newOperation(AbstractInsnNode instruction) throws AnalyzerException {
    if (instruction instanceof TypeInsnNode made) {
      return made.desc.startsWith("java/lang/")
          ? Origin.VALUE
          : unlessValue(Type.getObjectType(made.desc), new Origin(Kind.MADE, ""));
    }
    return super.newOperation(instruction);
  }

  @Override
  public BasicValue unaryOperation(AbstractInsnNode instruction, BasicValue operand)
      throws AnalyzerException {
    Origin origin = Origin.of(operand);
    if (instruction instanceof FieldInsnNode field && field.getOpcode() == GETFIELD) {
      String path = origin.path + " " + field.owner.replace('/', '.') + " " + field.name;
      return unlessValue(
          Type.getType(field.desc),
          origin.kind == Kind.EXACT ? new Origin(Kind.EXACT, path) : origin.derive(Kind.INSIDE));
    }
    return switch (instruction.getOpcode()) {
      case CHECKCAST -> unlessValue(Type.getObjectType(((TypeInsnNode) instruction).desc), origin);
      case NEWARRAY, ANEWARRAY -> Origin.VALUE;
      default -> super.unaryOperation(instruction, operand);
    };
  }

  @Override
  public BasicValue binaryOperation(AbstractInsnNode instruction, BasicValue one, BasicValue other)
      throws AnalyzerException {
    return instruction.getOpcode() == AALOAD
        ? Origin.of(one).derive(Kind.INSIDE)
        : super.binaryOperation(instruction, one, other);
  }

  @Override
  public BasicValue naryOperation(AbstractInsnNode instruction, List<? extends BasicValue> operands)
      throws AnalyzerException {
    if (!(instruction instanceof MethodInsnNode call)) {
      return super.naryOperation(instruction, operands);
    }
    Origin result = new Origin(Kind.EXACT, "result" + System.identityHashCode(call));
    if (call.owner.equals(BUILDER)) {
      result = Origin.of(operands.get(0));
    } else if (call.owner.startsWith("java/") && call.getOpcode() != INVOKESTATIC) {
      Kind kind = VIEWING.contains(call.name) ? Kind.VIEW : Kind.INSIDE;
      result = Origin.of(operands.get(0)).derive(kind);
    }
    return unlessValue(Type.getReturnType(call.desc), result);
  }

  private BasicValue unlessValue(Type type, Origin origin) {
    if (!Code.isReference(type)) {
      return super.newValue(type);
    }
    return isValue(type) ? Origin.VALUE : origin;
  }
}
