package io.oneheap.agent.application;

import io.oneheap.agent.classfile.Hierarchy;
import io.oneheap.agent.classfile.Outline;
import io.oneheap.agent.classfile.Reach;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Chooses the cast that gives a hooked load of an element its type back. The JVM checks access in a
 * cast, though not in a load.
 */
final class ElementCasts {
  private ElementCasts() {}

  /** Returns the nearest type that the class may name, or null if the method may need a nearer. */
  static @Nullable Type choose(Type element, String owner, MethodNode method, Hierarchy hierarchy) {
    Type named = element.getSort() == Type.ARRAY ? element.getElementType() : element;
    if (named.getSort() != Type.OBJECT
        || Reach.isNeverWoven(named.getInternalName())
        || hierarchy.isAccessible(named, owner)) {
      return element;
    }
    String dimensions = "[".repeat(element.getSort() == Type.ARRAY ? element.getDimensions() : 0);
    List<Outline> lineage = hierarchy.lineage(named.getInternalName());
    for (Outline each : lineage) {
      Type candidate = Type.getType(dimensions + "L" + each.name() + ";");
      if (hierarchy.isAccessible(candidate, owner)) {
        return candidate;
      } else if (mayNeed(method, candidate)) {
        return null;
      }
    }
    return lineage.isEmpty() ? element : null; // A generated class has no file.
  }

  private static boolean mayNeed(MethodNode method, Type type) {
    List<Object> mentions = new ArrayList<>(List.of(method.desc));
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof MethodInsnNode call) {
        mentions.addAll(List.of(call.owner, call.desc));
      } else if (instruction instanceof FieldInsnNode access) {
        mentions.addAll(List.of(access.owner, access.desc));
      } else if (instruction instanceof InvokeDynamicInsnNode call) {
        mentions.add(call.desc);
      } else if (instruction instanceof FrameNode frame) {
        mentions.addAll(frame.local);
        mentions.addAll(frame.stack);
      }
    }
    // An array is also needed for the sake of its elements.
    String descriptor = type.getDescriptor();
    int dimensions = descriptor.indexOf('L');
    String name = descriptor.substring(dimensions + 1, descriptor.length() - 1);
    Pattern inDescriptor =
        Pattern.compile("(?<!\\[)\\[{0," + dimensions + "}L" + Pattern.quote(name) + ";");
    return mentions.stream()
        .map(String::valueOf)
        .anyMatch(text -> text.equals(name) || inDescriptor.matcher(text).find());
  }
}
