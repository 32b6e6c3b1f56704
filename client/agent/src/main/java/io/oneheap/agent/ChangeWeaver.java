package io.oneheap.agent;

import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ACC_TRANSIENT;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Code.Temporary;
import io.oneheap.agent.classfile.Hierarchy;
import io.oneheap.runtime.arrays.ArrayAccess;
import io.oneheap.runtime.arrays.ArrayCalls;
import io.oneheap.runtime.sharing.WatchedWrites;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Tells {@link WatchedWrites} of each call that changes one of the JDK's collections or texts. Such
 * a call is known by its name. In the application it also tells of calls that change a library's
 * object, and of writes to arrays, and to fields that have no {@link Accessors}.
 */
final class ChangeWeaver {
  private static final Pattern CHANGES =
      Pattern.compile(
          "(add|append|clear|compute|delete|insert|offer|poll|put|remove|replace|retain|set)"
              + "([A-Z].*)?|merge|pop|push|repeat|reverse|sort");

  private static final Set<String> TEXTS =
      Set.of("java/lang/StringBuilder", "java/lang/Appendable");

  private static final Pattern JDK_CONTAINERS =
      Pattern.compile(
          "java/util/(concurrent/)?\\w*(Collection|List|Set|SetView|Map|Queue|Deque|Iterator|Date)"
              + "(\\$\\w+)?");

  private static final Pattern STATIC_CHANGES =
      Pattern.compile(
          "addAll|copy|fill|replaceAll|reverse|rotate|shuffle|sort|swap|parallel(Prefix|SetAll|Sort)");

  /** The hooks that {@link ArrayWeaver} has put in, and which operand each writes to. */
  private static final Map<String, Integer> ARRAY_HOOKS =
      Map.of(
          Type.getInternalName(ArrayAccess.class) + ".store", 1,
          Type.getInternalName(ArrayCalls.class) + ".setAll", 1,
          Type.getInternalName(ArrayCalls.class) + ".arraycopy", 3);

  private static final int NONE = -1;

  private ChangeWeaver() {}

  /** Comes after the passes that replace calls. Returns whether it changed the method. */
  static boolean weave(MethodNode method, Hierarchy hierarchy) {
    int size = method.instructions.size();
    int locals = method.maxLocals;
    int mostLocals = locals;
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      method.maxLocals = locals; // The variables of one hook serve the next.
      if (instruction instanceof MethodInsnNode call) {
        int operand = changedOperand(call, hierarchy);
        if (operand != NONE) {
          SignalWeaver.hookAround(method, call, operand, null, hook());
        }
      } else if (instruction instanceof FieldInsnNode write
          && write.getOpcode() == PUTFIELD
          && !hierarchy.isForLibrary()
          && !method.name.equals("<init>")
          && mayBeCopied(write, hierarchy)) {
        weaveField(method, write);
      }
      mostLocals = Math.max(mostLocals, method.maxLocals);
    }
    method.maxLocals = mostLocals;
    return method.instructions.size() != size;
  }

  /** Returns the call that takes the changed object from the stack. */
  static MethodInsnNode hook() {
    return Code.hook(WatchedWrites.class, "written", Type.VOID_TYPE, Code.OBJECT);
  }

  static boolean changesJdkObject(String owner, String name) {
    if (owner.equals("java/util/Collections") || owner.equals("java/util/Arrays")) {
      return STATIC_CHANGES.matcher(name).matches();
    }
    return (TEXTS.contains(owner) || isJdkContainer(owner)) && CHANGES.matcher(name).matches();
  }

  private static boolean isJdkContainer(String owner) {
    return owner.startsWith("java/util/") && JDK_CONTAINERS.matcher(owner).matches();
  }

  /** The receiver is operand 0, whether or not there is one. */
  private static int changedOperand(MethodInsnNode call, Hierarchy hierarchy) {
    boolean isStatic = call.getOpcode() == INVOKESTATIC;
    if (changesJdkObject(call.owner, call.name)) {
      return isStatic ? firstIfObject(call) : 0;
    } else if (hierarchy.isForLibrary() || call.owner.startsWith("java/")) {
      return NONE;
    } else if (isStatic) {
      return ARRAY_HOOKS.getOrDefault(call.owner + "." + call.name, NONE);
    }
    return CHANGES.matcher(call.name).matches()
            && (!hierarchy.isNamed(call.owner) || isInherited(call, hierarchy))
        ? 0
        : NONE;
  }

  private static int firstIfObject(MethodInsnNode call) {
    return call.desc.startsWith("(L") || call.desc.startsWith("([") ? 1 : NONE;
  }

  private static boolean isInherited(MethodInsnNode call, Hierarchy hierarchy) {
    return hierarchy
        .findSupertype(call.owner, each -> each.methods().containsKey(call.name + call.desc))
        .filter(declarer -> !hierarchy.isNamed(declarer.name()))
        .isPresent();
  }

  /** A field that has no accessor is still copied, unless it is transient. */
  private static boolean mayBeCopied(FieldInsnNode write, Hierarchy hierarchy) {
    return hierarchy.lineage(write.owner).stream()
        .map(each -> each.field(write.name, write.desc))
        .anyMatch(field -> field != null && (field.access & (ACC_TRANSIENT | ACC_SYNTHETIC)) == 0);
  }

  private static void weaveField(MethodNode method, FieldInsnNode write) {
    Temporary value = Temporary.in(method, Type.getType(write.desc));
    method.instructions.insertBefore(write, Code.listOf(value.store(), new InsnNode(DUP)));
    method.instructions.insertBefore(write, value.take());
    method.instructions.insert(write, hook());
  }
}
