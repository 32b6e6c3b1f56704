package io.oneheap.runtime.jvm;

import static java.util.Objects.requireNonNull;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import io.oneheap.runtime.jvm.Initializer.Argument;
import io.oneheap.runtime.jvm.Initializer.None;
import io.oneheap.runtime.jvm.Initializer.Unknown;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Finds the initializers of a class's fields. A class file has none: the compiler copies them into
 * the constructors. So a field's is what those agree on, apart from any that takes the value as an
 * argument. For one thread. Not for programs.
 */
public final class Constructors {
  private static final Unknown DISPUTED = new Unknown("its constructors give it different values");

  /** {@code @Builder.Default} moves an initializer to a method whose name starts like this. */
  private static final String LOMBOKS_DEFAULT = "$default$";

  private final Class<?> type;
  private final OwnCode code;
  private final Map<MethodNode, Class<?>> hosts = new HashMap<>();
  private final Map<MethodNode, Frame<SourceValue>[]> frames = new HashMap<>();

  /** The methods that are being followed. That ends a recursion. */
  private final Set<MethodNode> entered = new HashSet<>();

  public Constructors(Class<?> type) {
    this.type = type;
    List<ClassNode> lineage = new ArrayList<>();
    for (Class<?> each = type; each.getClassLoader() != null; each = each.getSuperclass()) {
      OwnCode own = OwnCode.ofOne(each);
      lineage.addAll(own.classes());
      for (MethodNode method : own.methods().toList()) {
        hosts.put(method, each);
      }
    }
    code = new OwnCode(lineage);
  }

  /** Returns anything but an {@link Argument}. */
  public Initializer initializerOf(Field field) {
    Initializer agreed = null;
    for (MethodNode method : code.methods().toList()) {
      if (method.name.equals(LOMBOKS_DEFAULT + field.getName())) {
        Class<?> host = requireNonNull(hosts.get(method));
        String owner = Type.getInternalName(host);
        return new Expression(
            host,
            field,
            List.of(new MethodInsnNode(INVOKESTATIC, owner, method.name, method.desc)));
      } else if (!isConstructor(method) || hosts.get(method) != type) {
        continue;
      }
      Initializer value = after(method, field);
      if (value instanceof Unknown) {
        return value;
      } else if (value instanceof Argument argument) {
        if (!argument.isUnchanged() && isKotlins(field)) {
          return Statement.WORKED_OUT; // Its initializers may use the constructor's arguments.
        }
      } else if (agreed == null || areSame(agreed, value)) {
        agreed = value;
      } else {
        return DISPUTED;
      }
    }
    return agreed == null ? new None() : agreed;
  }

  /** Tells whether a constructor reads the field, and so may change the object in it. */
  public boolean use(Field field) {
    return code.stepsFrom(Constructors::isConstructor)
        .anyMatch(step -> step.getOpcode() == GETFIELD && names((FieldInsnNode) step, field));
  }

  private static boolean isConstructor(MethodNode method) {
    return method.name.equals("<init>");
  }

  private static boolean isKotlins(Field field) {
    return Stream.of(field.getDeclaringClass().getDeclaredAnnotations())
        .anyMatch(mark -> mark.annotationType().getName().equals("kotlin.Metadata"));
  }

  private static boolean areSame(Initializer one, Initializer other) {
    return (one instanceof Expression first && other instanceof Expression second)
        ? first.hasCodeOf(second)
        : one.equals(other);
  }

  /** Returns what a method leaves in the field. An argument does not displace an initializer. */
  private Initializer after(MethodNode method, Field field) {
    Initializer value = new None();
    if (!entered.add(method)) {
      return value;
    }
    for (AbstractInsnNode step : method.instructions) {
      Initializer next = setBy(step, method, field);
      // What another method works out is its ordinary work, such as a count.
      if (next instanceof Expression
          || (next instanceof Unknown && isConstructor(method))
          || (next instanceof Argument && value instanceof None)) {
        value = next;
      }
    }
    entered.remove(method);
    return value;
  }

  private Initializer setBy(AbstractInsnNode step, MethodNode method, Field field) {
    MethodNode callee = step instanceof MethodInsnNode call ? targetOf(call) : null;
    if (callee == null && !(step.getOpcode() == PUTFIELD && names((FieldInsnNode) step, field))) {
      return new None();
    }
    Class<?> host = requireNonNull(hosts.get(method));
    Statement statement = Statement.endingAt(step, host, method, framesOf(method, host));
    if (statement == null) {
      return callee == null ? Statement.WORKED_OUT : new None();
    }
    Initializer value = callee == null ? statement.operand(0, field) : after(callee, field);
    if (callee != null && value instanceof Argument argument) {
      value = passed(argument, callee, statement, field);
    }
    return value instanceof Expression && statement.mayBeSkipped() ? DISPUTED : value;
  }

  /** Returns what a call gives the parameters that its callee sets the field from. */
  private static Initializer passed(Argument used, MethodNode callee, Statement call, Field field) {
    Set<Integer> callers = new HashSet<>();
    Type[] parameters = Type.getArgumentTypes(callee.desc);
    for (int i = 0, variable = 1; i < parameters.length; variable += parameters[i++].getSize()) {
      if (used.variables().contains(variable)) {
        Initializer given = call.operand(i, field);
        if (used.isUnchanged()) {
          return given;
        } else if (given instanceof Argument argument) {
          callers.addAll(argument.variables());
        }
      }
    }
    return callers.isEmpty() ? Statement.WORKED_OUT : new Argument(callers, false);
  }

  private Frame<SourceValue>[] framesOf(MethodNode method, Class<?> host) {
    return frames.computeIfAbsent(
        method,
        any -> {
          try {
            return new Analyzer<>(new SourceInterpreter())
                .analyze(Type.getInternalName(host), method);
          } catch (AnalyzerException e) {
            throw new LinkageError("cannot follow " + host.getName() + "." + method.name, e);
          }
        });
  }

  /** Returns the method that a call on {@code this} would run, if these classes have it. */
  private @Nullable MethodNode targetOf(MethodInsnNode call) {
    MethodNode named = call.getOpcode() == INVOKESTATIC ? null : find(call, from(call.owner));
    return named == null || call.getOpcode() == INVOKESPECIAL || (named.access & ACC_PRIVATE) != 0
        ? named
        : find(call, code.classes().stream());
  }

  private static @Nullable MethodNode find(MethodInsnNode call, Stream<ClassNode> classes) {
    return classes
        .flatMap(each -> each.methods.stream())
        .filter(method -> method.name.equals(call.name) && method.desc.equals(call.desc))
        .findFirst()
        .orElse(null);
  }

  private boolean names(FieldInsnNode use, Field field) {
    return use.name.equals(field.getName())
        && from(use.owner)
            .filter(each -> each.fields.stream().anyMatch(it -> it.name.equals(use.name)))
            .limit(1)
            .anyMatch(each -> each.name.equals(Type.getInternalName(field.getDeclaringClass())));
  }

  /** Returns one of these classes and its superclasses. */
  private Stream<ClassNode> from(String name) {
    return code.classes().stream().dropWhile(each -> !each.name.equals(name));
  }
}
