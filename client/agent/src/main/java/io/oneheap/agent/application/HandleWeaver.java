package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.CHECKCAST;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Code.Temporary;
import io.oneheap.runtime.fields.GuardedHandles;
import java.lang.invoke.MethodHandle;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/** Hooks the calls that make a method handle, and those that need it as it was made. */
final class HandleWeaver {
  private static final String PACKAGE = "java/lang/invoke/";
  private static final Type HANDLE = Type.getType(MethodHandle.class);
  private static final Set<String> WRITERS =
      Set.of("writeObjectForSerialization", "defaultWriteObjectForSerialization");

  private HandleWeaver() {}

  /** Returns the method of {@link GuardedHandles} that a call needs, if any. */
  private static @Nullable String hookFor(MethodInsnNode call) {
    if (call.owner.equals("sun/reflect/ReflectionFactory")) {
      return WRITERS.contains(call.name) ? "guardIfPresent" : null;
    } else if (call.name.equals("resolveConstantDesc") && call.owner.startsWith("java/lang/")) {
      return "resolved";
    } else if (!call.owner.startsWith(PACKAGE)) {
      return null;
    }
    return switch (call.name) {
      case "findStatic",
          "findVirtual",
          "findSpecial",
          "findConstructor",
          "unreflect",
          "unreflectSpecial",
          "unreflectConstructor" ->
          "guardDirect";
      case "arrayElementGetter", "arrayElementSetter" -> "guardArrays";
      case "revealDirect", "reflectAs", "metafactory", "altMetafactory" -> "direct";
      case "bind", "toMethodHandle" -> call.name;
      default -> null;
    };
  }

  static boolean hooks(MethodInsnNode call) {
    return hookFor(call) != null;
  }

  static void weave(MethodNode method, MethodInsnNode call) {
    String hook = Objects.requireNonNull(hookFor(call));
    switch (hook) {
      case "resolved" ->
          method.instructions.insert(
              call,
              Code.listOf(
                  Code.hook(GuardedHandles.class, hook, Code.OBJECT, Code.OBJECT),
                  new TypeInsnNode(CHECKCAST, Type.getReturnType(call.desc).getInternalName())));
      case "direct" -> takeGuardsOff(method, call);
      case "bind", "toMethodHandle" -> Code.replaceWithHook(call, GuardedHandles.class);
      default ->
          method.instructions.insert(call, Code.hook(GuardedHandles.class, hook, HANDLE, HANDLE));
    }
  }

  private static void takeGuardsOff(MethodNode method, MethodInsnNode call) {
    InsnList before = new InsnList();
    for (Type type : Type.getArgumentTypes(call.desc)) {
      Temporary argument = Temporary.in(method, type);
      before.insert(argument.store());
      before.add(argument.load());
      if (type.equals(HANDLE) || type.getSort() == Type.ARRAY) {
        before.add(Code.hook(GuardedHandles.class, "direct", Code.OBJECT, Code.OBJECT));
        before.add(new TypeInsnNode(CHECKCAST, type.getInternalName()));
      }
    }
    method.instructions.insertBefore(call, before);
  }
}
