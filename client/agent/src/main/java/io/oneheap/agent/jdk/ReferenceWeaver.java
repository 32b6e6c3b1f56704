package io.oneheap.agent.jdk;

import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.RETURN;

import io.oneheap.agent.classfile.Code;
import io.oneheap.runtime.sharing.KeptInstances;
import java.lang.ref.PhantomReference;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Shows {@link KeptInstances} each new weak or phantom reference, and so each cleaner too. */
public final class ReferenceWeaver {
  public static final List<Class<?>> CLASSES = List.of(WeakReference.class, PhantomReference.class);

  private ReferenceWeaver() {}

  public static void connect() throws ReflectiveOperationException {
    BiConsumer<Reference<?>, @Nullable Object> plain =
        (reference, referent) -> KeptInstances.referenced(reference, referent, false);
    BiConsumer<Reference<?>, @Nullable Object> queued =
        (reference, referent) -> KeptInstances.referenced(reference, referent, true);
    // Loading a class makes weak references, so all that these call is linked first.
    for (Object unshared : List.of(new Object(), new int[0], "")) {
      plain.accept(new WeakReference<>(unshared), unshared);
      queued.accept(new WeakReference<>(unshared), unshared);
    }
    Bridge.REFERENCED.set(plain);
    Bridge.REFERENCED_WITH_QUEUE.set(queued);
  }

  public static void weave(ClassNode node) {
    for (MethodNode method : node.methods) {
      Bridge hook =
          method.desc.contains("ReferenceQueue") ? Bridge.REFERENCED_WITH_QUEUE : Bridge.REFERENCED;
      for (AbstractInsnNode step : method.instructions.toArray()) {
        if (method.name.equals("<init>") && step.getOpcode() == RETURN) {
          method.instructions.insertBefore(
              step,
              Code.listOf(
                  hook.load(),
                  new VarInsnNode(ALOAD, 0),
                  new VarInsnNode(ALOAD, 1),
                  new MethodInsnNode(
                      INVOKEINTERFACE,
                      "java/util/function/BiConsumer",
                      "accept",
                      "(Ljava/lang/Object;Ljava/lang/Object;)V")));
        }
      }
    }
  }
}
