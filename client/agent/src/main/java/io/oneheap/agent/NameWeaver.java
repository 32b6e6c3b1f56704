package io.oneheap.agent;

import io.oneheap.agent.classfile.Code;
import io.oneheap.runtime.collections.SubstituteNames;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Hooks the questions about a class's name, for {@link SubstituteNames}. */
final class NameWeaver {
  private static final Type CLASS = Type.getType(Class.class);
  private static final Set<String> METHODS =
      Set.of("getName", "getSimpleName", "getTypeName", "getCanonicalName", "toString");

  private NameWeaver() {}

  static boolean hooks(String caller, MethodInsnNode call) {
    return asksName(caller, call) || choosesAdapter(caller, call);
  }

  /** Jackson writes no type id for a final class, which a proxy's is. */
  private static boolean asksName(String caller, MethodInsnNode call) {
    return call.owner.equals("java/lang/Class")
        && (METHODS.contains(call.name)
            || (call.name.equals("getModifiers") && caller.endsWith("/databind/JavaType")));
  }

  /** Gson finds an adapter by the exact class, and uses a collection only through its methods. */
  private static boolean choosesAdapter(String caller, MethodInsnNode call) {
    return call.name.equals("getClass")
        && call.desc.equals("()Ljava/lang/Class;")
        && caller.contains("/gson/");
  }

  static void weave(String caller, MethodNode method) {
    if (ListingWeaver.redefinesClasses(caller) || makesInternalNames(method)) {
      return;
    }
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (instruction instanceof MethodInsnNode call && asksName(caller, call)) {
        method.instructions.insertBefore(call, hook());
      } else if (instruction instanceof MethodInsnNode call && choosesAdapter(caller, call)) {
        method.instructions.insert(call, hook());
      }
    }
  }

  /** Whoever turns a name's dots into slashes generates code, whose casts need the true class. */
  private static boolean makesInternalNames(MethodNode method) {
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof MethodInsnNode call
          && call.name.equals("replace")
          && call.getPrevious() instanceof IntInsnNode character
          && character.operand == '/') {
        return true;
      }
    }
    return false;
  }

  private static MethodInsnNode hook() {
    return Code.hook(SubstituteNames.class, "askedFor", CLASS, CLASS);
  }
}
