package io.oneheap.agent;

import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ALOAD;

import io.oneheap.agent.classfile.Bracket;
import io.oneheap.agent.classfile.Code;
import io.oneheap.runtime.calls.CallMoments;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Puts a {@link Bracket} around the methods with which Jackson and Gson write an object out. */
final class RenderingWeaver {
  private static final Set<String> JACKSON =
      Set.of("serializeValue", "serializePolymorphic", "valueToTree");

  /** Every rendering goes through these methods. A shaded copy's name ends in the same way. */
  private static final Map<String, Set<String>> METHODS_BY_ENDING =
      Map.of(
          "/databind/ser/DefaultSerializerProvider",
          JACKSON,
          "/databind/ser/SerializationContextExt",
          JACKSON,
          "/gson/Gson",
          Set.of("toJson"),
          "/gson/TypeAdapter",
          Set.of("toJson", "toJsonTree"));

  private RenderingWeaver() {}

  /** Returns the same array unless the class is one of Jackson's or Gson's that renders. */
  static byte[] weave(String name, byte[] classFile) {
    for (Map.Entry<String, Set<String>> renderer : METHODS_BY_ENDING.entrySet()) {
      if (name.endsWith(renderer.getKey())) {
        ClassNode node = new ClassNode();
        new ClassReader(classFile).accept(node, ClassReader.EXPAND_FRAMES);
        for (MethodNode method : Bracket.methodsOf(node, renderer.getValue())) {
          MethodInsnNode enter =
              Code.hook(CallMoments.class, "enterRenderingOf", Bracket.CELL, Code.OBJECT);
          Bracket.weave(method, Code.listOf(loadTop(method), enter));
        }
        ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
        node.accept(writer);
        return writer.toByteArray();
      }
    }
    return classFile;
  }

  /** Pushes what a method renders: its first {@code Object}, or else its first variable. */
  static VarInsnNode loadTop(MethodNode method) {
    int variable = (method.access & ACC_STATIC) == 0 ? 1 : 0;
    for (Type parameter : Type.getArgumentTypes(method.desc)) {
      if (parameter.equals(Code.OBJECT)) {
        return new VarInsnNode(ALOAD, variable);
      }
      variable += parameter.getSize();
    }
    return new VarInsnNode(ALOAD, 0);
  }
}
