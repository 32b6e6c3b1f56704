package io.oneheap.agent;

import static io.oneheap.agent.classfile.Code.OBJECT;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.PUTSTATIC;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Hierarchy;
import io.oneheap.agent.classfile.Outline;
import io.oneheap.runtime.sharing.Sentinels;
import io.oneheap.runtime.sharing.StaticConstants;
import io.oneheap.runtime.sharing.StaticValues;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Shows {@link StaticConstants} or {@link Sentinels} each object that an initializer puts in a
 * static final field, and each string that it puts in another.
 */
final class ConstantWeaver {
  private static final Type STRING = Type.getType(String.class);
  private static final Set<String> COPYING = Set.of("()V", "(Ljava/lang/String;)V", "([C)V");
  private static final Set<String> KOTLINS_READ_ONLY = Set.of("setOf", "mapOf");

  private ConstantWeaver() {}

  static void weave(Outline outline, MethodNode initializer, Hierarchy hierarchy) {
    for (AbstractInsnNode step : initializer.instructions.toArray()) {
      if (step instanceof FieldInsnNode put
          && put.getOpcode() == PUTSTATIC
          && isConstant(put, outline)) {
        boolean isListed =
            hierarchy.isListedAsShared(put.owner, put.name) || isKotlinsReadOnly(put);
        Class<?> hooks =
            !isListed && isSentinel(put, outline) ? Sentinels.class : StaticConstants.class;
        initializer.instructions.insertBefore(
            put, noting(outline.name(), put.name, hooks, isListed ? "noteListed" : "note"));
      }
    }
  }

  /** Outside the named packages, only {@link StaticValues} is told. */
  static void weaveLibrary(String declarer, MethodNode initializer) {
    for (AbstractInsnNode step : initializer.instructions.toArray()) {
      if (step instanceof FieldInsnNode put
          && put.getOpcode() == PUTSTATIC
          && Code.isReference(Type.getType(put.desc))) {
        initializer.instructions.insertBefore(
            put, noting(declarer, put.name, StaticValues.class, "note"));
      }
    }
  }

  private static InsnList noting(String declarer, String field, Class<?> hooks, String hook) {
    return Code.listOf(
        new InsnNode(DUP),
        new LdcInsnNode(Type.getObjectType(declarer)),
        new LdcInsnNode(field),
        Code.hook(hooks, hook, Type.VOID_TYPE, OBJECT, Type.getType(Class.class), STRING));
  }

  /** Tells whether a final field gets a box, or a copy of a string, that was made to differ. */
  private static boolean isSentinel(FieldInsnNode put, Outline outline) {
    return isFinal(put, outline)
        && put.getPrevious() instanceof MethodInsnNode call
        && (ComparisonWeaver.constructsBox(call)
            || isCopying(call, STRING.getInternalName())
            || (call.name.equals("toString")
                && isCopying(call.getPrevious(), "java/lang/StringBuilder")));
  }

  /** Only its type keeps such a collection from changing, so the runtime could not tell. */
  private static boolean isKotlinsReadOnly(FieldInsnNode put) {
    return put.getPrevious() instanceof MethodInsnNode call
        && call.owner.startsWith("kotlin/collections/")
        && KOTLINS_READ_ONLY.contains(call.name);
  }

  private static boolean isCopying(AbstractInsnNode step, String type) {
    return step instanceof MethodInsnNode call
        && call.owner.equals(type)
        && call.name.equals("<init>")
        && COPYING.contains(call.desc);
  }

  private static boolean isConstant(FieldInsnNode put, Outline outline) {
    Type type = Type.getType(put.desc);
    return type.equals(STRING) || (Code.isReference(type) && isFinal(put, outline));
  }

  private static boolean isFinal(FieldInsnNode put, Outline outline) {
    FieldNode field = put.owner.equals(outline.name()) ? outline.field(put.name, put.desc) : null;
    return field != null && (field.access & (ACC_FINAL | ACC_SYNTHETIC)) == ACC_FINAL;
  }
}
