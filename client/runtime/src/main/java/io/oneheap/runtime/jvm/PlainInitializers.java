package io.oneheap.runtime.jvm;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_NATIVE;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.MONITORENTER;
import static org.objectweb.asm.Opcodes.PUTSTATIC;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Finds the classes whose static initializer only builds objects from literals. Such a one reads no
 * setting and has no effect outside, so it does no harm on a node that would never have run it. Not
 * for programs.
 */
public final class PlainInitializers {
  private static final Pattern PLAIN_CLASS =
      Pattern.compile(
          "java/lang/(Object|Record|Enum|String|StringBuilder|Boolean|Byte|Character|Short|Integer"
              + "|Long|Float|Double)|java/math/\\w+|java/time/\\w+|java/util/(Arrays|Collections"
              + "|Objects|Optional|(Array)?List|(Enum|(Linked)?Hash|Tree)?(Set|Map))"
              + "|kotlin/jvm/internal/Intrinsics|\\[.*");

  /** The methods of those classes that read a setting or a clock, or wait. */
  private static final Pattern OUTWARD =
      Pattern.compile("get(Boolean|Integer|Long)|now|system.*|wait");

  private static final ClassValue<Boolean> VERDICTS =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return new PlainInitializers(type).initializes(type.getName().replace('.', '/'));
        }
      };

  private final Class<?> neighbour;
  private final Map<String, Optional<ClassNode>> classes = new HashMap<>();

  /** The classes and methods that have been checked, or are being checked. */
  private final Set<Object> seen = new HashSet<>();

  private PlainInitializers(Class<?> neighbour) {
    this.neighbour = neighbour;
  }

  /** Tells whether a class has been initialised, or may be though the program has not used it. */
  public static boolean mayUse(Class<?> type) {
    return JdkInternals.isInitialised(type) || VERDICTS.get(type);
  }

  private boolean initializes(String name) {
    if (name.startsWith("java/") || !seen.add(name)) {
      return true;
    }
    ClassNode type = read(name);
    MethodNode initializer = type == null ? null : methodOf(type, "<clinit>", "()V");
    return type != null
        && initializes(type.superName)
        && type.interfaces.stream().allMatch(this::initializes)
        && (initializer == null || isPlain(type, initializer));
  }

  private boolean isPlain(ClassNode type, MethodNode method) {
    return (method.access & ACC_NATIVE) == 0
        && (!seen.add(method) || OwnCode.stepsOf(method).allMatch(step -> isPlain(type, step)));
  }

  private boolean isPlain(ClassNode type, AbstractInsnNode step) {
    if (step instanceof MethodInsnNode call) {
      return isPlainCall(call);
    } else if (step instanceof FieldInsnNode field && field.getOpcode() == PUTSTATIC) {
      return field.owner.equals(type.name);
    } else if (step instanceof FieldInsnNode field && field.getOpcode() == GETSTATIC) {
      return initializes(field.owner);
    }
    return step.getOpcode() != MONITORENTER;
  }

  private boolean isPlainCall(MethodInsnNode call) {
    if (PLAIN_CLASS.matcher(call.owner).matches()) {
      return !OUTWARD.matcher(call.name).matches();
    } else if (call.owner.startsWith("java/")) {
      return call.name.equals("desiredAssertionStatus");
    }
    ClassNode type = read(call.owner);
    MethodNode method = type == null ? null : methodOf(type, call.name, call.desc);
    return type != null
        && method != null
        && (call.getOpcode() == INVOKESTATIC
            || call.getOpcode() == INVOKESPECIAL
            || ((type.access | method.access) & (ACC_FINAL | ACC_PRIVATE)) != 0)
        && (isInitialised(call.owner) || initializes(call.owner))
        && isPlain(type, method);
  }

  private boolean isInitialised(String name) {
    try {
      return JdkInternals.isInitialised(
          Class.forName(name.replace('/', '.'), false, neighbour.getClassLoader()));
    } catch (ClassNotFoundException | LinkageError absent) {
      return false;
    }
  }

  private @Nullable ClassNode read(String name) {
    return classes
        .computeIfAbsent(name, each -> Optional.ofNullable(OwnCode.read(neighbour, each)))
        .orElse(null);
  }

  private static @Nullable MethodNode methodOf(ClassNode type, String name, String descriptor) {
    return type.methods.stream()
        .filter(method -> method.name.equals(name) && method.desc.equals(descriptor))
        .findAny()
        .orElse(null);
  }
}
