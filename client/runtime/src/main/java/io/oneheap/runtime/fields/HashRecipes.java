package io.oneheap.runtime.fields;

import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.I2S;
import static org.objectweb.asm.Opcodes.IADD;
import static org.objectweb.asm.Opcodes.ICONST_M1;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.LCONST_1;

import io.oneheap.UnshareableException;
import io.oneheap.protocol.TypeTableFormat;
import io.oneheap.runtime.jvm.OtherVersion;
import io.oneheap.runtime.jvm.OwnCode;
import io.oneheap.runtime.types.JoinedHeap;
import io.oneheap.runtime.types.Kinds;
import io.oneheap.runtime.types.StableHash;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Keeps in the type table how each class of keys works out its {@code hashCode}. A later version
 * that hashed otherwise would miss the stored entries, so it is told instead.
 */
final class HashRecipes {
  private static final Pattern STABLE =
      Pattern.compile(
          "java\\.(lang\\.(String|Long|Integer|Short|Byte|Character|Boolean|Double|Float)"
              + "|util\\.UUID|math\\.Big\\w+|time\\.\\w+)");

  private static final ClassValue<Boolean> CHECKED =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          if (Kinds.of(type) instanceof Layout layout) {
            if (hashesUnseenParts(type)) {
              return false;
            }
            register(type, layout);
          }
          return true;
        }
      };

  private HashRecipes() {}

  /** Returns false if what a class hashes cannot be told, and throws if that has changed. */
  static boolean check(Class<?> type) {
    return CHECKED.get(type);
  }

  /** {@link Hashes} follows only an object's own fields, not a part's getter or reflection. */
  private static boolean hashesUnseenParts(Class<?> type) {
    OwnCode code = OwnCode.of(type);
    List<AbstractInsnNode> steps = code.stepsFrom(OwnCode::isHashCode).toList();
    boolean readsFields = !code.fieldsIn(steps.stream(), GETFIELD).isEmpty();
    for (AbstractInsnNode step : steps) {
      if (step instanceof MethodInsnNode call && !code.has(call.owner)) {
        boolean isGetter = call.desc.startsWith("()") && call.getOpcode() != INVOKESTATIC;
        if ((!readsFields && call.getOpcode() == INVOKESTATIC)
            || (isGetter && mayVary(Type.getReturnType(call.desc)))) {
          return true;
        }
      } else if (step instanceof FieldInsnNode field
          && (!code.has(field.owner) || field.getOpcode() == GETSTATIC)
          && mayVary(Type.getType(field.desc))
          && !field.owner.equals("java/util/Locale")) {
        return true;
      }
    }
    return false;
  }

  private static boolean mayVary(Type type) {
    return type.getSort() >= Type.ARRAY && !STABLE.matcher(type.getClassName()).matches();
  }

  private static void register(Class<?> type, Layout layout) {
    layout.register();
    String recipe =
        OwnCode.of(type)
            .stepsFrom(OwnCode::isHashCode)
            .map(step -> describe(step, layout))
            .filter(text -> !text.isEmpty())
            .collect(Collectors.joining(" "));
    TypeTableFormat.Field field =
        new TypeTableFormat.Field("recipe", Long.toHexString(StableHash.ofText(recipe)));
    try {
      JoinedHeap.get().types().register("hashCode of " + Kinds.heapNameOf(type), List.of(field));
    } catch (UnshareableException e) {
      throw OtherVersion.refusal(
          ("The hashCode of %s has changed since a shared ConcurrentHashMap first had it in a key,"
                  + " so this node would miss the entries. Restore it, or use a new class.")
              .formatted(type.getName()));
    }
  }

  /** Leaves out what a compiler or a renaming may change: jumps, variables and its own names. */
  private static String describe(AbstractInsnNode step, Layout layout) {
    int opcode = step.getOpcode();
    if (step instanceof FieldInsnNode field) {
      return "#" + layout.slotNamed(field.name);
    } else if (step instanceof InvokeDynamicInsnNode ofRecord) {
      return Arrays.stream(ofRecord.bsmArgs)
          .filter(Handle.class::isInstance)
          .map(getter -> "#" + layout.slotNamed(((Handle) getter).getName()))
          .collect(Collectors.joining());
    } else if (step instanceof MethodInsnNode call) {
      return call.owner.startsWith("java/") ? call.name : "";
    } else if (step instanceof LdcInsnNode constant) {
      return String.valueOf(constant.cst);
    } else if (step instanceof IntInsnNode constant) {
      return String.valueOf(constant.operand);
    }
    boolean isArithmetic = opcode >= IADD && opcode <= I2S;
    return isArithmetic || (opcode >= ICONST_M1 && opcode <= LCONST_1) ? "op" + opcode : "";
  }
}
