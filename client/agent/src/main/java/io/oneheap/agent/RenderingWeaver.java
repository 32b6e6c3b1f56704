package io.oneheap.agent;

import io.oneheap.agent.classfile.Bracket;
import io.oneheap.agent.classfile.Code;
import io.oneheap.runtime.calls.CallMoments;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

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
          Bracket.weave(
              method, Code.listOf(Code.hook(CallMoments.class, "enterRendering", Bracket.CELL)));
        }
        ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
        node.accept(writer);
        return writer.toByteArray();
      }
    }
    return classFile;
  }
}
