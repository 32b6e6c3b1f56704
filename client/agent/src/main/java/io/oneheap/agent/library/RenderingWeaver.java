package io.oneheap.agent.library;

import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Type.VOID_TYPE;

import io.oneheap.agent.classfile.Bracket;
import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.RenderingBracket;
import io.oneheap.runtime.calls.CallMoments;
import io.oneheap.runtime.calls.HeldOutput;
import io.oneheap.runtime.sharing.Seals;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Puts a {@link Bracket} around the methods with which Jackson and Gson write an object out. Their
 * own code leaves a rendering's {@link Seals seal} whole. Their output and their plug-ins may not.
 */
public final class RenderingWeaver {
  private static final Set<String> JACKSON =
      Set.of("serializeValue", "serializePolymorphic", "valueToTree");

  /** These return their output, and so can start again. */
  private static final Set<String> MAPPER =
      Set.of("writeValueAsString", "writeValueAsBytes", "valueToTree");

  /** Every rendering goes through these methods. A shaded copy's name ends in the same way. */
  private static final Map<String, Set<String>> METHODS_BY_ENDING =
      Map.of(
          "/databind/ser/DefaultSerializerProvider",
          JACKSON,
          "/databind/ser/SerializationContextExt",
          JACKSON,
          "/databind/ObjectMapper",
          MAPPER,
          "/databind/ObjectWriter",
          MAPPER,
          "/gson/Gson",
          Set.of("toJson", "toJsonTree"),
          "/gson/TypeAdapter",
          Set.of("toJson", "toJsonTree"));

  private static final Set<String> OUTPUTS =
      Set.of(
          "java/io/OutputStream", "java/io/Writer", "java/io/DataOutput", "java/lang/Appendable");

  private static final Set<String> HELD_WRITES =
      Set.of("java/io/OutputStream.write([BII)V", "java/io/Writer.write([CII)V");

  /** How the names of the renderers' classes that use those end. */
  private static final List<String> WRITERS = List.of("Generator", "Writer", "AsStream");

  private RenderingWeaver() {}

  /** Returns the same array unless the class renders, or is a plug-in of one that does. */
  public static byte[] weave(ClassReader original, byte[] classFile) {
    String name = original.getClassName();
    for (Map.Entry<String, Set<String>> renderer : METHODS_BY_ENDING.entrySet()) {
      if (name.endsWith(renderer.getKey())) {
        return rewrite(
            classFile,
            method -> renderer.getValue().contains(method.name),
            method -> weaveRendering(name, method));
      }
    }
    if (Seals.isRenderer(name)) {
      return WRITERS.stream().anyMatch(name::endsWith)
          ? rewrite(
              classFile, any -> true, method -> weaveOutput(method, name.endsWith("JsonGenerator")))
          : classFile;
    }
    boolean isPlugIn = extendsRenderer(original);
    return isPlugIn || namesJsonOutput(new String(classFile, StandardCharsets.ISO_8859_1))
        ? rewrite(
            classFile,
            method -> !method.name.startsWith("<") && (isPlugIn || namesJsonOutput(method.desc)),
            method -> method.instructions.insert(Code.hook(Seals.class, "breakOpen", VOID_TYPE)))
        : classFile;
  }

  private static boolean extendsRenderer(ClassReader reader) {
    for (String face : reader.getInterfaces()) {
      if (Seals.isRenderer(face)) {
        return true;
      }
    }
    return reader.getSuperName() != null && Seals.isRenderer(reader.getSuperName());
  }

  /** Finds the serializers that extend a renderer's class only through another. */
  private static boolean namesJsonOutput(String text) {
    return text.contains("/core/JsonGenerator;") || text.contains("/gson/stream/JsonWriter;");
  }

  static byte[] rewrite(
      byte[] classFile, Predicate<MethodNode> chosen, Consumer<MethodNode> change) {
    ClassNode node = new ClassNode();
    new ClassReader(classFile).accept(node, ClassReader.EXPAND_FRAMES);
    node.methods.stream().filter(chosen.and(each -> each.instructions.size() > 0)).forEach(change);
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    node.accept(writer);
    return writer.toByteArray();
  }

  private static void weaveRendering(String owner, MethodNode method) {
    RenderingBracket.weave(
        owner,
        method,
        Code.listOf(
            loadTop(method),
            Code.hook(CallMoments.class, "enterRendering", Bracket.CELL, Code.OBJECT)));
  }

  /** Pushes what a method renders: its first {@code Object}, or else the renderer. */
  private static VarInsnNode loadTop(MethodNode method) {
    int variable = 1;
    for (Type parameter : Type.getArgumentTypes(method.desc)) {
      if (parameter.equals(Code.OBJECT)) {
        return new VarInsnNode(ALOAD, variable);
      }
      variable += parameter.getSize();
    }
    return new VarInsnNode(ALOAD, 0);
  }

  private static void weaveOutput(MethodNode method, boolean mayBeHeld) {
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (instruction instanceof MethodInsnNode call
          && OUTPUTS.contains(call.owner)
          && (call.getOpcode() == INVOKEVIRTUAL || call.getOpcode() == INVOKEINTERFACE)) {
        if (mayBeHeld && HELD_WRITES.contains(call.owner + "." + call.name + call.desc)) {
          call.setOpcode(INVOKESTATIC);
          call.desc = "(L" + call.owner + ";" + call.desc.substring(1);
          call.owner = Type.getInternalName(HeldOutput.class);
        } else {
          Class<?> hooks = mayBeHeld ? HeldOutput.class : Seals.class;
          Code.withReceiver(
              method, call, Code.listOf(Code.hook(hooks, "writingTo", VOID_TYPE, Code.OBJECT)));
        }
      }
    }
  }
}
