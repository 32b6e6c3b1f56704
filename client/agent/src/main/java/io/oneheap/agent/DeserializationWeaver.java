package io.oneheap.agent;

import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.RETURN;

import io.oneheap.agent.classfile.Code;
import io.oneheap.runtime.fields.Deserialized;
import java.io.ObjectStreamClass;
import java.util.function.BiConsumer;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Has {@link ObjectStreamClass} tell {@link Deserialized} of the fields that it sets. */
final class DeserializationWeaver {
  private DeserializationWeaver() {}

  static void connect() throws ReflectiveOperationException {
    Bridge.PRIMITIVES_SET.set(hook(true));
    Bridge.REFERENCES_SET.set(hook(false));
  }

  private static BiConsumer<Object, Class<?>> hook(boolean primitives) {
    return (instance, declarer) -> Deserialized.fieldsSet(instance, declarer, primitives);
  }

  static void weave(MethodNode setter, Bridge hook) {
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
