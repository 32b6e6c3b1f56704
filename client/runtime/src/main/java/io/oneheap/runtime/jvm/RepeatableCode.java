package io.oneheap.runtime.jvm;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.IALOAD;
import static org.objectweb.asm.Opcodes.INVOKEDYNAMIC;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.MONITORENTER;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.SALOAD;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Finds whether code uses only constants: no clock, counter, setting or other variable. */
final class RepeatableCode {
  /** The calls whose own code would not show it. */
  private static final Pattern KNOWN =
      Pattern.compile(
          String.join(
              "|",
              "java/lang/(Object|String\\w*|\\w*Exception)\\.<init>",
              "java/(lang/String|math/\\w+|time/(Duration|Period))\\.",
              "java/(lang|time|util)/[\\w/]+\\.(valueOf|of[(A-Z]|parse|empty|copyOf|noneOf|allOf)",
              "java/util/[\\w/]*(List|Set|Map|Queue|Deque|Vector|Stack|Hashtable)\\.<init>",
              "java/util/concurrent/(atomic/\\w+|locks/\\w+|Semaphore|CountDownLatch)\\.<init>",
              "java/util/Collections\\.(singleton|synchronized|unmodifiable|newSetFromMap)",
              "java/util/(Arrays\\.asList|Map\\.entry|Objects\\.requireNonNull|UUID\\.fromString)",
              "java/util/(Comparator\\.\\w+Order|Currency\\.getInstance|Locale\\.forLanguageTag)",
              "java/(util/concurrent/ConcurrentHashMap\\.newKeySet|net/URI\\.create)",
              "kotlin/(collections/\\w+\\.(empty|\\w+Of\\()|TuplesKt|jvm/internal/Intrinsics\\.check)"));

  private final Class<?> neighbour;
  private final Set<String> followed = new HashSet<>();

  RepeatableCode(Class<?> neighbour) {
    this.neighbour = neighbour;
  }

  boolean includes(List<AbstractInsnNode> steps) {
    return steps.stream().allMatch(this::isRepeatable);
  }

  private boolean isRepeatable(AbstractInsnNode step) {
    int opcode = step.getOpcode();
    if (step instanceof MethodInsnNode call) {
      return isRepeatableCall(call);
    } else if (step instanceof FieldInsnNode use) {
      return opcode == PUTFIELD || isFinal(use);
    } else if (opcode == INVOKEDYNAMIC) {
      return ((InvokeDynamicInsnNode) step).name.startsWith("makeConcat");
    }
    return opcode != MONITORENTER && (opcode < IALOAD || opcode > SALOAD);
  }

  private boolean isRepeatableCall(MethodInsnNode call) {
    String name = call.owner + "." + call.name + call.desc;
    if (KNOWN.matcher(name).lookingAt() || !followed.add(name)) {
      return true;
    }
    return !Packages.isReserved(call.owner)
        && (call.getOpcode() == INVOKESTATIC || call.getOpcode() == INVOKESPECIAL)
        && withSupertypes(call.owner)
            .flatMap(type -> type.methods.stream())
            .filter(method -> method.name.equals(call.name) && method.desc.equals(call.desc))
            .limit(1)
            .map(method -> OwnCode.stepsOf(method).toList())
            .anyMatch(steps -> !steps.isEmpty() && includes(steps));
  }

  private boolean isFinal(FieldInsnNode use) {
    return withSupertypes(use.owner)
        .flatMap(type -> type.fields.stream())
        .filter(field -> field.name.equals(use.name))
        .limit(1)
        .anyMatch(field -> (field.access & ACC_FINAL) != 0);
  }

  private Stream<ClassNode> withSupertypes(String name) {
    ClassNode type = OwnCode.read(neighbour, name);
    if (type == null) {
      return Stream.empty();
    }
    Stream<String> above =
        Stream.concat(Stream.ofNullable(type.superName), type.interfaces.stream());
    return Stream.concat(Stream.of(type), above.flatMap(this::withSupertypes));
  }
}
