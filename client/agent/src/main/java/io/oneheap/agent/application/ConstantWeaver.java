package io.oneheap.agent.application;

import static io.oneheap.agent.classfile.Code.OBJECT;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.PUTSTATIC;
import static org.objectweb.asm.Opcodes.RETURN;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Outline;
import io.oneheap.runtime.sharing.Sentinels;
import io.oneheap.runtime.sharing.StaticConstants;
import io.oneheap.runtime.sharing.StaticValues;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.ClassReader;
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
 * static final field, and each string that it puts in another. Tells {@link StaticValues} when it
 * begins and ends.
 */
public final class ConstantWeaver {
  private static final Type STRING = Type.getType(String.class);
  private static final Set<String> COPYING = Set.of("()V", "(Ljava/lang/String;)V", "([C)V");
  private static final Set<String> KOTLINS_READ_ONLY = Set.of("setOf", "mapOf");

  private ConstantWeaver() {}

  static void weave(Outline outline, MethodNode initializer) {
    for (FieldInsnNode put : storesOf(initializer)) {
      boolean isFinal = isFinal(put, outline);
      if (isFinal && isSentinel(put)) {
        note(initializer, put, Sentinels.class, "note");
      } else if (isFinal || put.desc.equals(STRING.getDescriptor())) {
        String hook = isFinal && isKotlinsReadOnly(put) ? "noteReadOnly" : "note";
        note(initializer, put, StaticConstants.class, hook);
      }
    }
    bracket(outline.name(), initializer);
  }

  public static void weaveLibrary(ClassReader reader, MethodNode initializer) {
    String declarer = reader.getClassName();
    Set<String> finals = LibraryConstants.constantFields(reader);
    for (FieldInsnNode put : storesOf(initializer)) {
      if (put.owner.equals(declarer) && finals.contains(put.name)) {
        boolean isSentinel = isSentinel(put);
        Class<?> hooks = isSentinel ? Sentinels.class : StaticConstants.class;
        note(initializer, put, hooks, isSentinel ? "note" : "noteInLibrary");
      }
    }
    if (LibraryConstants.mayMakeValues(reader)) {
      bracket(declarer, initializer);
    }
  }

  private static List<FieldInsnNode> storesOf(MethodNode initializer) {
    List<FieldInsnNode> stores = new ArrayList<>();
    for (AbstractInsnNode step : initializer.instructions) {
      if (step instanceof FieldInsnNode put
          && put.getOpcode() == PUTSTATIC
          && Code.isReference(Type.getType(put.desc))) {
        stores.add(put);
      }
    }
    return stores;
  }

  private static void bracket(String declarer, MethodNode initializer) {
    for (AbstractInsnNode step : initializer.instructions.toArray()) {
      if (step.getOpcode() == RETURN) {
        initializer.instructions.insertBefore(step, telling(declarer, "end"));
      }
    }
    initializer.instructions.insert(telling(declarer, "begin"));
  }

  private static InsnList telling(String declarer, String hook) {
    return Code.listOf(
        new LdcInsnNode(Type.getObjectType(declarer)),
        Code.hook(StaticValues.class, hook, Type.VOID_TYPE, Type.getType(Class.class)));
  }

  private static void note(MethodNode initializer, FieldInsnNode put, Class<?> hooks, String hook) {
    initializer.instructions.insertBefore(
        put,
        Code.listOf(
            new InsnNode(DUP),
            new LdcInsnNode(Type.getObjectType(put.owner)),
            new LdcInsnNode(put.name),
            Code.hook(hooks, hook, Type.VOID_TYPE, OBJECT, Type.getType(Class.class), STRING)));
  }

  /** Tells whether a final field gets a box, or a copy of a string, that was made to differ. */
  private static boolean isSentinel(FieldInsnNode put) {
    return put.getPrevious() instanceof MethodInsnNode call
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

  private static boolean isFinal(FieldInsnNode put, Outline outline) {
    FieldNode field = put.owner.equals(outline.name()) ? outline.field(put.name, put.desc) : null;
    return field != null && (field.access & (ACC_FINAL | ACC_SYNTHETIC)) == ACC_FINAL;
  }
}
