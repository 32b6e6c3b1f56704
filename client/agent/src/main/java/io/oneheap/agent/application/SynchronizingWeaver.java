package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNCHRONIZED;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.MONITORENTER;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.POP2;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.RETURN;
import static org.objectweb.asm.Opcodes.V1_5;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Code.Temporary;
import io.oneheap.agent.classfile.Hierarchy;
import io.oneheap.agent.classfile.Outline;
import io.oneheap.runtime.calls.SignalHooks;
import io.oneheap.runtime.sharing.SetOffWork;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Tells {@link SignalHooks} of the application's monitors, volatile fields, atomics and stamped
 * locks. A library's own, such as a logger's, pass nothing on.
 */
public final class SynchronizingWeaver {
  private static final String ATOMICS = "java/util/concurrent/atomic/";
  private static final String STAMPED_LOCK = "java/util/concurrent/locks/StampedLock";
  private static final String VAR_HANDLE = "java/lang/invoke/VarHandle";

  private static final Pattern ORDERED = Pattern.compile(".*(Volatile|Release|Acquire|And).*");
  private static final Pattern WRITES =
      Pattern.compile(".*([sS]et|And|[uU]nlock|Convert|attempt).*|add|accumulate|(in|de)crement");

  /** The writes of a counter or a lock, as against a flag's. */
  private static final Pattern PASSES =
      Pattern.compile("(?i).*(add|crement|accumulate|unlock|convert).*");

  /** The writes by a function, which may be either. */
  private static final Pattern UPDATES =
      Pattern.compile("(update|accumulate)AndGet|getAnd(Update|Accumulate)");

  private static final Pattern READS =
      Pattern.compile(".*([gG]et|And|Value|Lock|Read|sum|isMarked).*");

  private SynchronizingWeaver() {}

  /** Precedes the passes that replace calls, fields and monitors. */
  public static void weave(ClassNode node, MethodNode method, Hierarchy hierarchy) {
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (instruction.getOpcode() == MONITORENTER) {
        weaveBlock(method.instructions, PauseWeaver.startOfLocking(instruction));
      } else if (instruction instanceof FieldInsnNode access) {
        weaveField(method, access, hierarchy);
      } else if (instruction instanceof MethodInsnNode call
          && (call.getOpcode() == INVOKEVIRTUAL || call.getOpcode() == INVOKEINTERFACE)) {
        weaveCall(method, call, hierarchy);
      }
    }
    int access = method.access & (ACC_SYNCHRONIZED | ACC_STATIC);
    if (access == ACC_SYNCHRONIZED) {
      method.instructions.insert(Code.listOf(new VarInsnNode(ALOAD, 0), hook("entering")));
    } else if (access == (ACC_SYNCHRONIZED | ACC_STATIC) && (node.version & 0xFFFF) >= V1_5) {
      weaveClassLock(method.instructions, Type.getObjectType(node.name));
    }
  }

  private static void weaveBlock(InsnList code, AbstractInsnNode start) {
    if (start.getOpcode() == DUP || start.getOpcode() == ALOAD) {
      code.insertBefore(start, Code.listOf(start.clone(Map.of()), hook("entering")));
    }
  }

  private static void weaveClassLock(InsnList code, Type owner) {
    for (AbstractInsnNode instruction : code.toArray()) {
      if (instruction.getOpcode() >= IRETURN && instruction.getOpcode() <= RETURN) {
        code.insertBefore(instruction, Code.listOf(new LdcInsnNode(owner), hook("passing")));
      }
    }
    code.insert(Code.listOf(new LdcInsnNode(owner), hook("read")));
    code.insert(Code.hook(SetOffWork.class, "local", Type.VOID_TYPE)); // It may never return.
  }

  /** An object stands for all its volatile fields, and a name for one that is never shared. */
  private static void weaveField(MethodNode method, FieldInsnNode access, Hierarchy hierarchy) {
    Outline declarer = hierarchy.declarerIfVolatile(access);
    int opcode = access.getOpcode();
    if (declarer == null || (opcode == PUTFIELD && method.name.equals("<init>"))) {
      return;
    }
    boolean isByName =
        (opcode != GETFIELD && opcode != PUTFIELD)
            || (declarer.shareable()
                && !declarer.isShared(
                    Objects.requireNonNull(declarer.field(access.name, access.desc))));
    InsnList code = method.instructions;
    LdcInsnNode name = new LdcInsnNode(declarer.name() + "." + access.name);
    MethodInsnNode writing = hook("writing");
    boolean reads = opcode == GETFIELD || opcode == GETSTATIC;
    if (isByName && reads) {
      code.insert(access, Code.listOf(name, hook("read")));
    } else if (isByName) {
      code.insertBefore(access, Code.listOf(name, writing));
    } else if (reads) {
      Temporary owner = Temporary.in(method, Code.OBJECT);
      code.insertBefore(access, Code.listOf(new InsnNode(DUP), owner.store()));
      code.insert(access, Code.listOf(owner.load(), hook("read")));
    } else {
      Temporary value = Temporary.in(method, Type.getType(access.desc));
      code.insertBefore(
          access, Code.listOf(value.store(), new InsnNode(DUP), writing, value.load()));
    }
  }

  private static void weaveCall(MethodNode method, MethodInsnNode call, Hierarchy hierarchy) {
    boolean writes = WRITES.matcher(call.name).matches();
    boolean reads = READS.matcher(call.name).matches();
    String owner = writes || reads ? declarerOf(call, hierarchy) : "";
    boolean takesObject =
        (call.desc.startsWith("(L") || call.desc.startsWith("(["))
            && (owner.equals(VAR_HANDLE)
                ? ORDERED.matcher(call.name).matches()
                : owner.startsWith(ATOMICS) && owner.endsWith("FieldUpdater"));
    if (takesObject || owner.startsWith(ATOMICS) || owner.equals(STAMPED_LOCK)) {
      // A thread that only counts learns nothing.
      int next = call.getNext().getOpcode();
      SignalWeaver.hookAround(
          method,
          call,
          takesObject ? 1 : 0,
          writes ? hookForWrite(call.name) : null,
          reads && !(writes && (next == POP || next == POP2 || next == RETURN))
              ? hook("read")
              : null);
    } else if (PauseWeaver.polls(call, hierarchy)) {
      SignalWeaver.hookAround(method, call, 0, null, hook("read"));
    }
  }

  private static MethodInsnNode hookForWrite(String method) {
    if (UPDATES.matcher(method).matches()) {
      return hook("updating");
    }
    return hook(PASSES.matcher(method).matches() ? "passing" : "writing");
  }

  /** Only the application's own subclasses are looked into, which spares reading other classes. */
  private static String declarerOf(MethodInsnNode call, Hierarchy hierarchy) {
    return hierarchy.isNamed(call.owner) ? hierarchy.unwovenDeclarer(call).orElse("") : call.owner;
  }

  private static MethodInsnNode hook(String name) {
    return Code.hook(SignalHooks.class, name, Type.VOID_TYPE, Code.OBJECT);
  }
}
