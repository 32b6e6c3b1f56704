package io.oneheap.agent.application;

import io.oneheap.agent.classfile.Code;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.BasicValue;

/** Follows where each reference in a method comes from, for {@link NamedStatements}. */
final class Sources extends BasicInterpreter {
  /** The JDK's classes whose new instances lead to nothing that they are not given. */
  static final Pattern CONTAINERS =
      Pattern.compile("java/((util|text)/.*|lang/(Object|StringBuilder)|security/SecureRandom)");

  static final Pattern VALUES =
      Pattern.compile(
          "java/(lang/(String|Integer|Long|Short|Byte|Character|Boolean|Double|Float)"
              + "|util/(Locale|UUID|concurrent/TimeUnit)|(math|time)/.*)");

  private static final Set<String> VIEWING =
      Set.of("iterator", "keySet", "values", "entrySet", "append");

  enum Kind {
    THIS,
    LITERAL,
    STATIC_FIELD,
    /** The content of a field of {@code this}. */
    FIELD,
    /** One of the JDK's views of what is in a field. */
    VIEW,
    /** An array, a lambda or a container that the method has made. */
    MADE,
    /** A string, a number or the like, from anywhere else. */
    VALUE,
    UNKNOWN
  }

  static final class Source extends BasicValue {
    final Kind kind;

    /** The class's own field that the reference may have come from, or the empty string. */
    final String field;

    final boolean isValue;

    Source(Kind kind, String field, boolean isValue) {
      super(Code.OBJECT);
      this.kind = kind;
      this.field = field;
      this.isValue = isValue;
    }

    Source(Kind kind) {
      this(kind, "", kind == Kind.VALUE || kind == Kind.LITERAL);
    }

    /** A primitive counts as a value. */
    static Source of(BasicValue value) {
      return value instanceof Source source ? source : new Source(Kind.VALUE);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Source that
          && kind == that.kind
          && field.equals(that.field)
          && isValue == that.isValue;
    }

    @Override
    public int hashCode() {
      return Objects.hash(kind, field, isValue);
    }
  }

  private final String owner;

  Sources(String owner) {
    super(ASM9);
    this.owner = owner;
  }

  static boolean isValue(Type type) {
    return !Code.isReference(type) || VALUES.matcher(type.getInternalName()).matches();
  }

  @Override
  public @Nullable BasicValue newValue(@Nullable Type type) {
    return type != null && Code.isReference(type)
        ? new Source(isValue(type) ? Kind.VALUE : Kind.UNKNOWN)
        : super.newValue(type);
  }

  @Override
  public @Nullable BasicValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
    return isInstanceMethod && local == 0 ? new Source(Kind.THIS) : newValue(type);
  }

  @Override
  public BasicValue newOperation(AbstractInsnNode step) throws AnalyzerException {
    BasicValue value = super.newOperation(step);
    if (!(value instanceof Source)) {
      return value;
    } else if (step instanceof FieldInsnNode field) {
      return contentOf(field, Kind.STATIC_FIELD);
    } else if (step instanceof TypeInsnNode made) {
      return CONTAINERS.matcher(made.desc).matches() ? new Source(Kind.MADE) : value;
    }
    return new Source(Kind.LITERAL);
  }

  private Source contentOf(FieldInsnNode field, Kind kind) {
    return new Source(
        kind, field.owner.equals(owner) ? field.name : "", isValue(Type.getType(field.desc)));
  }

  @Override
  public @Nullable BasicValue unaryOperation(AbstractInsnNode step, BasicValue operand)
      throws AnalyzerException {
    BasicValue value = super.unaryOperation(step, operand);
    if (!(value instanceof Source result)) {
      return value;
    }
    Source source = Source.of(operand);
    if (step instanceof FieldInsnNode field) {
      return contentOf(field, source.kind == Kind.THIS ? Kind.FIELD : Kind.UNKNOWN);
    }
    return step.getOpcode() == CHECKCAST
        ? new Source(source.kind, source.field, source.isValue || result.isValue)
        : new Source(Kind.MADE);
  }

  @Override
  public @Nullable BasicValue binaryOperation(
      AbstractInsnNode step, BasicValue one, BasicValue other) throws AnalyzerException {
    return step.getOpcode() == AALOAD
        ? new Source(Kind.UNKNOWN)
        : super.binaryOperation(step, one, other);
  }

  @Override
  public @Nullable BasicValue naryOperation(
      AbstractInsnNode step, List<? extends BasicValue> operands) throws AnalyzerException {
    BasicValue value = super.naryOperation(step, operands);
    if (!(value instanceof Source result) || result.isValue) {
      return value;
    } else if (step instanceof InvokeDynamicInsnNode) {
      return new Source(Kind.MADE);
    } else if (step instanceof MethodInsnNode call
        && call.getOpcode() != INVOKESTATIC
        && call.owner.startsWith("java/")
        && VIEWING.contains(call.name)) {
      Source viewed = Source.of(operands.get(0));
      return switch (viewed.kind) {
        case MADE -> viewed;
        case FIELD, STATIC_FIELD, VIEW -> new Source(Kind.VIEW, viewed.field, false);
        default -> value;
      };
    }
    return value;
  }

  @Override
  public BasicValue merge(BasicValue one, BasicValue other) {
    if (one instanceof Source first && other instanceof Source second) {
      return first.equals(second)
          ? first
          : new Source(
              Kind.UNKNOWN,
              first.field.isEmpty() ? second.field : first.field,
              first.isValue && second.isValue);
    }
    return one instanceof Source || other instanceof Source
        ? BasicValue.UNINITIALIZED_VALUE
        : super.merge(one, other);
  }
}
