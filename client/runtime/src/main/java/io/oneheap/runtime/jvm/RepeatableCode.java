package io.oneheap.runtime.jvm;

import static org.objectweb.asm.Opcodes.ACC_ENUM;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.IALOAD;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.MONITORENTER;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.PUTSTATIC;
import static org.objectweb.asm.Opcodes.SALOAD;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Finds whether code uses only constants: no clock, counter, setting or other variable. */
final class RepeatableCode {
  /** The calls whose own code would not show it. */
  private static final Pattern KNOWN =
      Pattern.compile(
          String.join(
              "|",
              "java/lang/(Object|Enum|String\\w*|\\w*Exception)\\.<init>",
              "java/(lang/String|math/\\w+|time/(Duration|Period))\\.",
              "java/util/concurrent/TimeUnit\\.(to|convert)",
              "java/(lang|time|util)/[\\w/]+\\.(valueOf|of[(A-Z]|parse|empty|copyOf|noneOf|allOf)",
              "java/util/[\\w/]*(List|Set|Map|Queue|Deque|Vector|Stack|Hashtable)\\.<init>",
              "java/util/concurrent/(atomic/\\w+|locks/\\w+|Semaphore|CountDownLatch)\\.<init>",
              "java/util/Collections\\.(singleton|synchronized|unmodifiable|newSetFromMap)",
              "java/util/(Arrays\\.asList|Map\\.entry|Objects\\.requireNonNull|UUID\\.fromString)",
              "java/util/(Comparator\\.\\w+Order|Currency\\.getInstance|Locale\\.forLanguageTag)",
              "java/(util/concurrent/ConcurrentHashMap\\.newKeySet|net/URI\\.create)",
              "kotlin/(collections/\\w+\\.(empty|\\w+Of\\()|TuplesKt|jvm/internal/Intrinsics\\.check)"));

  /** Those of them that use the node's settings, or any object's {@code toString}. */
  private static final Pattern VARYING =
      Pattern.compile(
          "java/lang/String\\.(format|to\\w+Case\\(\\)|getBytes\\(\\)|<init>\\(\\[BI*\\)|valueOf\\(L)");

  private static final Pattern JOINS_PLAIN_VALUES =
      Pattern.compile("\\(([^L\\[]|Ljava/lang/String;)*\\).*");

  private final Class<?> neighbour;
  private final Predicate<@Nullable Object> isImmutable;
  private final Set<String> followed = new HashSet<>();

  RepeatableCode(Class<?> neighbour, Predicate<@Nullable Object> isImmutable) {
    this.neighbour = neighbour;
    this.isImmutable = isImmutable;
  }

  boolean includes(List<AbstractInsnNode> steps) {
    return steps.stream().allMatch(this::isRepeatable);
  }

  private boolean isRepeatable(AbstractInsnNode step) {
    int opcode = step.getOpcode();
    if (step instanceof MethodInsnNode call) {
      return isRepeatableCall(call);
    } else if (step instanceof FieldInsnNode use) {
      return opcode == PUTFIELD || isConstant(use);
    } else if (step instanceof InvokeDynamicInsnNode call) {
      return call.name.startsWith("makeConcat") && JOINS_PLAIN_VALUES.matcher(call.desc).matches();
    }
    return opcode != MONITORENTER && (opcode < IALOAD || opcode > SALOAD);
  }

  private boolean isRepeatableCall(MethodInsnNode call) {
    String name = call.owner + "." + call.name + call.desc;
    if (KNOWN.matcher(name).lookingAt() || !followed.add(name)) {
      return !VARYING.matcher(name).lookingAt();
    }
    return !Packages.isReserved(call.owner)
        && (call.getOpcode() == INVOKESTATIC || call.getOpcode() == INVOKESPECIAL)
        && OwnCode.withSupertypes(neighbour, call.owner)
            .flatMap(type -> type.methods.stream())
            .filter(method -> method.name.equals(call.name) && method.desc.equals(call.desc))
            .limit(1)
            .map(method -> OwnCode.stepsOf(method).toList())
            .anyMatch(steps -> !steps.isEmpty() && includes(steps));
  }

  private boolean isConstant(FieldInsnNode use) {
    for (ClassNode type : OwnCode.withSupertypes(neighbour, use.owner).toList()) {
      for (FieldNode field : type.fields) {
        if (field.name.equals(use.name)) {
          return (field.access & ACC_FINAL) != 0
              && (use.getOpcode() == GETFIELD || isConstantStatic(use, type, field));
        }
      }
    }
    return false;
  }

  /** Each node has its own statics, so one must be immutable, and made of constants too. */
  private boolean isConstantStatic(FieldInsnNode use, ClassNode type, FieldNode field) {
    if ((field.access & ACC_ENUM) != 0) {
      return use.getNext().getOpcode() != GETFIELD || isSetToConstant(type, field);
    }
    return (type.name.startsWith("java/") || field.value != null || isSetToConstant(type, field))
        && isImmutable.test(valueOf(type, field));
  }

  /** Tells whether one statement sets a static field, with no branch or variable. */
  private boolean isSetToConstant(ClassNode type, FieldNode field) {
    if (!followed.add(type.name + "." + field.name)) {
      return true;
    }
    for (MethodNode method : type.methods) {
      List<AbstractInsnNode> stores =
          OwnCode.stepsOf(method)
              .filter(
                  step ->
                      step.getOpcode() == PUTSTATIC
                          && ((FieldInsnNode) step).name.equals(field.name))
              .toList();
      if (stores.size() == 1) {
        List<AbstractInsnNode> steps = Statement.leadingTo(stores.get(0), type.name, method);
        return steps.stream().noneMatch(it -> it instanceof LabelNode || it instanceof VarInsnNode)
            && includes(steps);
      }
    }
    return false;
  }

  private @Nullable Object valueOf(ClassNode type, FieldNode field) {
    try {
      Class<?> declarer =
          Class.forName(type.name.replace('/', '.'), true, neighbour.getClassLoader());
      return JdkInternals.peekStatic(declarer.getDeclaredField(field.name));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read " + type.name + "." + field.name, e);
    }
  }
}
