package io.oneheap.agent.jdk;

import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.RETURN;
import static org.objectweb.asm.Opcodes.SWAP;

import io.oneheap.agent.classfile.Code;
import io.oneheap.runtime.fields.Deserialized;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Has Java serialization tell {@link Deserialized} of the fields and elements that it sets. */
public final class DeserializationWeaver {
  private DeserializationWeaver() {}

  public static void connect() throws ReflectiveOperationException {
    Bridge.PRIMITIVES_SET.set(hook(true));
    Bridge.REFERENCES_SET.set(hook(false));
    Bridge.ARRAY_FILLED.set((Consumer<@Nullable Object>) Deserialized::arrayFilled);
  }

  private static BiConsumer<Object, Class<?>> hook(boolean primitives) {
    return (instance, declarer) -> Deserialized.fieldsSet(instance, declarer, primitives);
  }

  public static void weaveArrays(MethodNode readArray) {
    for (AbstractInsnNode exit : readArray.instructions.toArray()) {
      if (exit.getOpcode() == ARETURN) {
        readArray.instructions.insertBefore(
            exit,
            Code.listOf(
                new InsnNode(DUP),
                Bridge.ARRAY_FILLED.load(),
                new InsnNode(SWAP),
                new MethodInsnNode(
                    INVOKEINTERFACE,
                    "java/util/function/Consumer",
                    "accept",
                    "(Ljava/lang/Object;)V")));
      }
    }
  }

  public static void weave(MethodNode setter, Bridge hook) {
    for (AbstractInsnNode exit : setter.instructions.toArray()) {
      if (exit.getOpcode() == RETURN) {
        setter.instructions.insertBefore(
            exit,
            Code.listOf(
                hook.load(),
                new VarInsnNode(ALOAD, 1),
                new VarInsnNode(ALOAD, 0),
                new MethodInsnNode(
                    INVOKEVIRTUAL, "java/io/ObjectStreamClass", "forClass", "()Ljava/lang/Class;"),
                new MethodInsnNode(
                    INVOKEINTERFACE,
                    "java/util/function/BiConsumer",
                    "accept",
                    "(Ljava/lang/Object;Ljava/lang/Object;)V")));
      }
    }
  }
}
