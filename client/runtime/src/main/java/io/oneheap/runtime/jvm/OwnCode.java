package io.oneheap.runtime.jvm;

import static org.objectweb.asm.Opcodes.INVOKESTATIC;

import io.oneheap.runtime.spi.Woven;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * The unwoven code of a class, perhaps with its superclasses, for questions that reflection cannot
 * answer. Not for programs.
 */
public record OwnCode(List<ClassNode> classes) {
  private static final ClassValue<Boolean> INHERITS_EQUALS =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          try {
            return type.getMethod("equals", Object.class).getDeclaringClass() == Object.class;
          } catch (NoSuchMethodException e) {
            throw new LinkageError(type + " has no equals method", e);
          }
        }
      };

  /** Reads a class and its superclasses, but for the JDK's and any that has no class file. */
  public static OwnCode of(Class<?> type) {
    List<ClassNode> classes = new ArrayList<>();
    for (Class<?> each = type; each.getClassLoader() != null; each = each.getSuperclass()) {
      classes.addAll(ofOne(each).classes);
    }
    return new OwnCode(classes);
  }

  /** Reads only the class itself, which may be the JDK's. */
  public static OwnCode ofOne(Class<?> type) {
    return new OwnCode(Stream.ofNullable(read(type, type.getName())).toList());
  }

  /** Reads the class of this name that a {@code neighbour} would get, or returns null. */
  public static @Nullable ClassNode read(Class<?> neighbour, String name) {
    byte[] classFile = fileOf(neighbour, name);
    return classFile == null ? null : parse(classFile);
  }

  static byte @Nullable [] fileOf(Class<?> neighbour, String name) {
    try (InputStream in = neighbour.getResourceAsStream("/" + name.replace('.', '/') + ".class")) {
      return in == null ? null : in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the class file of " + name, e);
    }
  }

  /** Does {@link #read} for a class, and for all that it extends or implements. */
  static Stream<ClassNode> withSupertypes(Class<?> neighbour, String name) {
    ClassNode type = read(neighbour, name);
    if (type == null) {
      return Stream.empty();
    }
    Stream<String> above =
        Stream.concat(Stream.ofNullable(type.superName), type.interfaces.stream());
    return Stream.concat(Stream.of(type), above.flatMap(each -> withSupertypes(neighbour, each)));
  }

  public static ClassNode parse(byte[] classFile) {
    ClassNode node = new ClassNode();
    new ClassReader(classFile).accept(node, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
    return node;
  }

  /** Tells whether a class has {@link Object}'s {@code hashCode}, or the agent's stand-in. */
  public static boolean hashesByIdentity(Class<?> type) {
    try {
      Method hashCode = type.getMethod("hashCode");
      Class<?> declarer = hashCode.getDeclaringClass();
      return declarer == Object.class
          || (hashCode.isSynthetic() && declarer.isAnnotationPresent(Woven.class));
    } catch (NoSuchMethodException e) {
      throw new LinkageError(type + " has no hashCode method", e);
    }
  }

  /** Tells whether a class has {@link Object}'s {@code equals}. */
  public static boolean comparesByIdentity(Class<?> type) {
    return INHERITS_EQUALS.get(type);
  }

  public static boolean isHashCode(MethodNode method) {
    return method.name.equals("hashCode") && method.desc.equals("()I");
  }

  /** Tells whether an instruction seems to hash the object on top of the stack. */
  public static boolean isHashCall(AbstractInsnNode step) {
    if (!(step instanceof MethodInsnNode call)) {
      return false;
    } else if (call.desc.equals("()I")) {
      return call.name.equals("hashCode") && call.getOpcode() != INVOKESTATIC;
    }
    return (call.desc.equals("(Ljava/lang/Object;)I") || call.desc.equals("([Ljava/lang/Object;)I"))
        && call.name.toLowerCase(Locale.ROOT).contains("hash");
  }

  public static Stream<AbstractInsnNode> stepsOf(MethodNode method) {
    return Arrays.stream(method.instructions.toArray());
  }

  /** Returns some methods, and all of these classes' methods and lambdas that they lead to. */
  public Set<MethodNode> reachedFrom(Predicate<MethodNode> isStart) {
    return reached(methods().filter(isStart), any -> true);
  }

  /** Returns the steps of some methods and of those that they call, but not of their lambdas. */
  public Stream<AbstractInsnNode> stepsFrom(Predicate<MethodNode> isStart) {
    return reached(methods().filter(isStart), MethodInsnNode.class::isInstance).stream()
        .flatMap(OwnCode::stepsOf);
  }

  /** Returns some steps, and those of these classes' methods and lambdas that they lead to. */
  public Stream<AbstractInsnNode> withCalled(List<AbstractInsnNode> steps) {
    Set<MethodNode> called = reached(steps.stream().flatMap(this::targetsOf), any -> true);
    return Stream.concat(steps.stream(), called.stream().flatMap(OwnCode::stepsOf));
  }

  private Set<MethodNode> reached(
      Stream<MethodNode> first, Predicate<AbstractInsnNode> isFollowed) {
    Set<MethodNode> reached = new LinkedHashSet<>();
    Deque<MethodNode> next = new ArrayDeque<>(first.toList());
    while (!next.isEmpty()) {
      MethodNode method = next.remove();
      if (reached.add(method)) {
        stepsOf(method).filter(isFollowed).flatMap(this::targetsOf).forEach(next::add);
      }
    }
    return reached;
  }

  private Stream<MethodNode> targetsOf(AbstractInsnNode step) {
    return Call.in(step)
        .filter(call -> has(call.owner()))
        .flatMap(call -> methods().filter(call::fits));
  }

  /** Returns the names of the classes' fields that some instructions get, or put. */
  public Set<String> fieldsIn(Stream<AbstractInsnNode> steps, int opcode) {
    return steps
        .filter(step -> step.getOpcode() == opcode && has(((FieldInsnNode) step).owner))
        .map(step -> ((FieldInsnNode) step).name)
        .collect(Collectors.toSet());
  }

  /** Returns the methods that may hash a key, unlike those that hash or compare the whole. */
  public List<MethodNode> placingMethods() {
    Set<MethodNode> whole = reachedFrom(OwnCode::isHashCode);
    return methods()
        .filter(method -> !whole.contains(method))
        .filter(method -> !method.name.equals("equals") && !method.name.equals("toString"))
        .filter(method -> stepsOf(method).anyMatch(OwnCode::isHashCall))
        .toList();
  }

  public Stream<MethodNode> methods() {
    return classes.stream().flatMap(each -> each.methods.stream());
  }

  public boolean has(String className) {
    return classes.stream().anyMatch(each -> each.name.equals(className));
  }
}
