package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNCHRONIZED;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Hierarchy;
import io.oneheap.agent.classfile.Outline;
import io.oneheap.runtime.jvm.OutsideCalls;
import io.oneheap.runtime.monitors.Monitors;
import io.oneheap.runtime.monitors.NamedMonitors;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Tells {@link NamedMonitors} of the {@link OutsideCalls} that a monitor's lock must precede. */
public final class OutsideWeaver {
  private static final String REACHING_OUT = "reachingOut";
  private static final String LOCK_OR_CLOCK = "beforeLockOrClock";
  private static final String MONITORS = Type.getInternalName(Monitors.class);
  private static final int LOCKS_CLASS = ACC_STATIC | ACC_SYNCHRONIZED;

  private OutsideWeaver() {}

  /** A library's files are its own, as a log is, so only its statements count. */
  static boolean hooksInLibrary(MethodInsnNode call) {
    return OutsideCalls.usesDatabase(call.owner, call.name);
  }

  /** Tells whether a method reference of the program's needs a hook that a library's lacks. */
  static boolean hooksReference(MethodInsnNode call) {
    return OutsideCalls.usesFile(call.owner, call.name, call.desc)
        || OutsideCalls.readsClock(call.owner, call.name, call.desc);
  }

  public static void weaveLibrary(MethodNode method) {
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (instruction instanceof MethodInsnNode call && hooksInLibrary(call)) {
        insert(REACHING_OUT, method, call);
      }
    }
  }

  static void weaveProgram(MethodNode method, Hierarchy hierarchy, boolean hasRoom) {
    // To wait in an initializer would keep other threads from its class.
    boolean hooksLocks = hasRoom && !method.name.equals("<clinit>");
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (instruction instanceof MethodInsnNode call) {
        String hook = hookFor(call, hierarchy);
        if (hook != null && (hooksLocks || hook.equals(REACHING_OUT))) {
          insert(hook, method, call);
        }
      }
    }
  }

  private static @Nullable String hookFor(MethodInsnNode call, Hierarchy hierarchy) {
    if (call.owner.equals(MONITORS) && call.name.equals("monitorFor")) {
      return Type.getArgumentCount(call.desc) == 1 ? LOCK_OR_CLOCK : null; // As for a literal's.
    } else if (call.name.startsWith("oneheap$") || call.owner.startsWith("io/oneheap/runtime/")) {
      return null; // An earlier pass has put it there.
    }
    String owner = call.owner;
    if (hierarchy.isNamed(owner)) {
      String method = call.name + call.desc;
      Outline declarer =
          hierarchy.findSupertype(owner, each -> each.methods().containsKey(method)).orElse(null);
      if (declarer == null) {
        return null;
      } else if (hierarchy.isNamed(declarer.name())) { // Its own code has the hooks.
        int access = declarer.methods().getOrDefault(method, 0);
        return (access & LOCKS_CLASS) == LOCKS_CLASS ? LOCK_OR_CLOCK : null;
      }
      owner = declarer.name();
    }
    if (OutsideCalls.usesDatabase(owner, call.name)
        || OutsideCalls.usesFile(owner, call.name, call.desc)) {
      return REACHING_OUT;
    }
    return OutsideCalls.mayLockOrReadClock(owner, call.name, call.desc) ? LOCK_OR_CLOCK : null;
  }

  private static void insert(String hook, MethodNode method, MethodInsnNode call) {
    method.instructions.insertBefore(call, Code.hook(NamedMonitors.class, hook, Type.VOID_TYPE));
  }
}
