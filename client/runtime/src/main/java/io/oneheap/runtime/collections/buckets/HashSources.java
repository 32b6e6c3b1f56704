package io.oneheap.runtime.collections.buckets;

import static org.objectweb.asm.Opcodes.ACC_ENUM;
import static org.objectweb.asm.Opcodes.GETSTATIC;

import io.oneheap.runtime.jvm.CodeText;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.OwnCode;
import io.oneheap.runtime.jvm.Packages;
import io.oneheap.runtime.jvm.Renames;
import io.oneheap.runtime.types.StableHash;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Sums up what a class's {@code hashCode} can be seen to rest on: the code that it reaches, the
 * order, the renames and the fields of the enums that it meets, and the JDK if it meets a {@code
 * Locale}. Another sum means only that the stored keys have to be checked, so it errs towards a
 * change.
 */
final class HashSources {
  /** A library's helper may lead to all of that library. */
  private static final int MOST_METHODS = 200;

  private final Class<?> type;
  private final Set<String> met = new HashSet<>();
  private final StringBuilder text = new StringBuilder();

  private HashSources(Class<?> type) {
    this.type = type;
  }

  static String digestOf(Class<?> type) {
    HashSources sources = new HashSources(type);
    sources.addMethod(Type.getInternalName(type), "hashCode", "()I");
    return Long.toHexString(StableHash.ofText(sources.text.toString()));
  }

  private void addMethod(@Nullable String owner, String name, String descriptor) {
    if (owner == null || met.size() >= MOST_METHODS || !met.add(owner + "." + name + descriptor)) {
      return;
    } else if (owner.equals("java/util/Locale")) {
      text.append(Runtime.version().feature());
    }
    ClassNode node = Packages.isReserved(owner) ? null : OwnCode.read(type, owner);
    if (node == null) {
      return;
    } else if ((node.access & ACC_ENUM) != 0) {
      Renames renames = Installation.get().renames();
      node.fields.stream()
          .filter(
              field -> name.equals("ordinal") || renames.lists(owner.replace('/', '.'), field.name))
          .forEach(field -> text.append(field.name).append(' '));
    }
    for (MethodNode method : node.methods) {
      if (method.name.equals(name) && method.desc.equals(descriptor)) {
        text.append(CodeText.of(method));
        method.instructions.forEach(this::addReachedBy);
        return;
      }
    }
    addMethod(node.superName, name, descriptor);
  }

  private void addReachedBy(AbstractInsnNode step) {
    if (step instanceof MethodInsnNode call) {
      addMethod(call.owner, call.name, call.desc);
    } else if (step instanceof FieldInsnNode field) {
      addHashOf(field.desc);
      if (field.getOpcode() == GETSTATIC || isEnum(field.owner)) {
        addMethod(field.owner, "<clinit>", "()V");
      }
    } else if (step instanceof InvokeDynamicInsnNode call) {
      for (Object argument : call.bsmArgs) {
        if (argument instanceof Handle member && member.getDesc().startsWith("(")) {
          addMethod(member.getOwner(), member.getName(), member.getDesc());
        } else if (argument instanceof Handle component) {
          addHashOf(component.getDesc());
        }
      }
    }
  }

  private boolean isEnum(String name) {
    ClassNode node = OwnCode.read(type, name);
    return node != null && (node.access & ACC_ENUM) != 0;
  }

  private void addHashOf(String descriptor) {
    Type part = Type.getType(descriptor.replace("[", ""));
    if (part.getSort() == Type.OBJECT) {
      addMethod(part.getInternalName(), "hashCode", "()I");
    }
  }
}
