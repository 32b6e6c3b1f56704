package io.oneheap.agent;

import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;

import io.oneheap.agent.classfile.Bracket;
import io.oneheap.agent.classfile.Code;
import io.oneheap.runtime.calls.CallMoments;
import io.oneheap.runtime.collections.contents.SharedSpliterator;
import java.util.AbstractCollection;
import java.util.AbstractMap;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Puts a {@link Bracket} around Java serialization, the {@code toString} of containers, and a
 * stream's terminal operation.
 */
final class JdkCallWeaver {
  static final String PIPELINE = "java.util.stream.AbstractPipeline";

  /** Their {@code toString} may meet shared objects, in a container that is not itself shared. */
  static final List<Class<?>> PRINTERS =
      List.of(AbstractCollection.class, AbstractMap.class, Arrays.class);

  private JdkCallWeaver() {}

  static void connect() throws ReflectiveOperationException {
    Function<@Nullable Object, @Nullable Object> enterStream = SharedSpliterator::enterStream;
    // Loading a class may itself run a stream. So what a stream asks is linked first.
    if (enterStream.apply(List.of().spliterator()) != null) {
      throw new IllegalStateException("A new list is never shared");
    }
    Bridge.ENTER_STREAM.set(enterStream);
    Bridge.ENTER_RENDERING.set((Supplier<@Nullable Object>) CallMoments::enterRendering);
  }

  static void weaveSerialization(ClassNode stream) {
    for (MethodNode method : require(stream, Set.of("writeObject", "writeUnshared"))) {
      weaveRendering(method);
    }
  }

  static void weavePrinter(ClassNode printer) {
    for (MethodNode method : Bracket.methodsOf(printer, Set.of("toString", "deepToString"))) {
      if (method.desc.startsWith("()") || method.desc.startsWith("([Ljava/lang/Object;)")) {
        weaveRendering(method);
      }
    }
  }

  private static void weaveRendering(MethodNode method) {
    InsnList enter = Code.listOf(Bridge.ENTER_RENDERING.load());
    enter.add(callForCell("Supplier", "get", "()"));
    Bracket.weaveInJdk(method, enter);
  }

  static void weaveStreams(ClassNode pipeline) {
    for (MethodNode method : require(pipeline, Set.of("evaluate", "evaluateToArrayNode"))) {
      InsnList enter =
          Code.listOf(
              Bridge.ENTER_STREAM.load(),
              new VarInsnNode(ALOAD, 0),
              fieldOf(pipeline, "sourceStage"),
              fieldOf(pipeline, "sourceSpliterator"));
      enter.add(callForCell("Function", "apply", "(Ljava/lang/Object;)"));
      Bracket.weaveInJdk(method, enter);
    }
  }

  private static InsnList callForCell(String function, String name, String parameters) {
    return Code.listOf(
        new MethodInsnNode(
            INVOKEINTERFACE,
            "java/util/function/" + function,
            name,
            parameters + Code.OBJECT.getDescriptor()),
        new TypeInsnNode(CHECKCAST, Bracket.CELL.getInternalName()));
  }

  private static List<MethodNode> require(ClassNode node, Set<String> names) {
    List<MethodNode> methods = Bracket.methodsOf(node, names);
    if (!methods.stream().map(method -> method.name).toList().containsAll(names)) {
      throw new UnweavableException(node.name + " lacks one of the methods " + names);
    }
    return methods;
  }

  private static FieldInsnNode fieldOf(ClassNode node, String name) {
    return node.fields.stream()
        .filter(field -> field.name.equals(name))
        .map(field -> new FieldInsnNode(GETFIELD, node.name, name, field.desc))
        .findFirst()
        .orElseThrow(() -> new UnweavableException(node.name + " lacks the field " + name));
  }
}
