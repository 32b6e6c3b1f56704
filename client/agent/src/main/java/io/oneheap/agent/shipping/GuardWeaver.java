package io.oneheap.agent.shipping;

import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.DUP2;
import static org.objectweb.asm.Opcodes.MONITORENTER;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.POP;

import io.oneheap.agent.classfile.Bracket;
import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Code.Temporary;
import io.oneheap.agent.classfile.Hierarchy;
import io.oneheap.runtime.shipping.Traps;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Puts the {@link Checks} into one method, as calls of {@link Traps}. */
final class GuardWeaver {
  private static final Type STRING = Type.getType(String.class);
  private static final String EXCEPTION = Type.getInternalName(Exception.class);

  private final MethodNode method;
  private final InsnList code;

  GuardWeaver(MethodNode method) {
    this.method = method;
    this.code = method.instructions;
  }

  static void weave(MethodNode method, Checks checks, OutletUses outlets, Hierarchy hierarchy) {
    GuardWeaver weaver = new GuardWeaver(method);
    Set<LabelNode> catches = new LinkedHashSet<>();
    for (TryCatchBlockNode range : method.tryCatchBlocks) {
      if (range.type != null && !isException(range.type, hierarchy)) {
        // No hook may start such a handler, since it has to work on a full stack.
        weaver.code.insert(trap("catches " + range.type.replace('/', '.')));
      } else if (range.type != null) {
        catches.add(range.handler);
      }
    }
    weaver.weave(checks, outlets);
    outlets.weaveStandIns();
    catches.forEach(weaver::weaveCatch);
  }

  private static boolean isException(String name, Hierarchy hierarchy) {
    return hierarchy.lineage(name).stream().anyMatch(each -> each.name().equals(EXCEPTION));
  }

  static InsnList trap(String cause) {
    return Code.listOf(new LdcInsnNode(cause), hook("trap", STRING));
  }

  /** Has a twin's loops watch the time. Other code has no such check, which would slow it. */
  static void weaveLoops(MethodNode twin) {
    for (AbstractInsnNode instruction : twin.instructions.toArray()) {
      if (instruction instanceof JumpInsnNode jump
          && twin.instructions.indexOf(jump.label) < twin.instructions.indexOf(jump)) {
        twin.instructions.insertBefore(jump, hook("looping"));
      }
    }
  }

  private void weave(Checks checks, OutletUses outlets) {
    boolean trapped = false; // Then no twin gets further, until another path joins.
    for (AbstractInsnNode instruction : code.toArray()) {
      trapped &= !(instruction instanceof FrameNode);
      Check check = outlets.checkOf(instruction, checks);
      // A delegated call passes a trap, and notes the constants that it reads.
      if (check != null && (!trapped || check instanceof Check.Constant)) {
        insertBefore(instruction, guardFor(check));
        trapped |= check instanceof Check.Trap trap && trap.unless().isEmpty();
      }
      weaveClassUse(instruction, checks);
    }
  }

  /** Adds only the checks that keep a class from being initialised. */
  static void weaveClassUses(MethodNode method, Checks checks) {
    GuardWeaver weaver = new GuardWeaver(method);
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      weaver.weaveClassUse(instruction, checks);
    }
  }

  private void weaveClassUse(AbstractInsnNode instruction, Checks checks) {
    checks.ofClassUses(instruction).forEach(check -> insertBefore(instruction, guardFor(check)));
  }

  private InsnList guardFor(Check check) {
    if (check instanceof Check.Trap trap) {
      return trap.unless().isEmpty()
          ? trap(trap.cause())
          : showOperands(new Check.Operands("usingService", trap.unless()));
    } else if (check instanceof Check.Constant constant) {
      String name = constant.declarer().replace('/', '.') + "." + constant.field();
      return Code.listOf(new LdcInsnNode(name), hook("reading", STRING));
    } else if (check instanceof Check.ClassUse use) {
      return Code.listOf(
          new LdcInsnNode(Type.getObjectType(use.name())), hook("using", Code.OBJECT));
    } else if (check instanceof Check.Clock) {
      return Code.listOf(hook("readingClock"));
    } else if (check instanceof Check.Operands operands) {
      return showOperands(operands);
    }
    return Code.listOf(new InsnNode(DUP2), hook("comparing", Code.OBJECT, Code.OBJECT));
  }

  /** Those above the deepest one to be shown wait in variables meanwhile. */
  private InsnList showOperands(Check.Operands operands) {
    InsnList guard = new InsnList();
    for (Type type : operands.types()) {
      if (guard.size() > 0) {
        Temporary operand = Temporary.in(method, type);
        guard.insert(operand.store());
        guard.add(operand.load());
      }
      if (Code.isReference(type) && !type.equals(STRING)) {
        String name = operands.hook() + (type.getSort() == Type.ARRAY ? "Parts" : "");
        guard.add(Code.listOf(new InsnNode(DUP), hook(name, Code.OBJECT)));
      }
    }
    return guard;
  }

  /** Before a {@code monitorenter}, the guard finds the monitor on top of the stack. */
  void insertBefore(AbstractInsnNode instruction, InsnList guard) {
    AbstractInsnNode previous = instruction.getPrevious();
    if (instruction.getOpcode() == MONITORENTER && previous instanceof VarInsnNode access) {
      // The monitor's own pass needs the instructions that lead up to it to stay together.
      if (access.getOpcode() == ALOAD) {
        guard.insert(new VarInsnNode(ALOAD, access.var));
        guard.add(new InsnNode(POP));
      }
      code.insertBefore(access.getOpcode() == ALOAD ? access : access.getPrevious(), guard);
      return;
    } else if (instruction.getOpcode() == NEW) {
      guard.add(relabel(instruction));
    }
    code.insertBefore(instruction, guard);
  }

  /** Frames name a new object by the label of its instruction, so that needs another. */
  private LabelNode relabel(AbstractInsnNode creation) {
    Set<Object> old = new HashSet<>();
    for (AbstractInsnNode before = creation.getPrevious();
        before != null && before.getOpcode() < 0;
        before = before.getPrevious()) {
      old.add(before);
    }
    LabelNode label = new LabelNode();
    for (AbstractInsnNode instruction : code) {
      if (instruction instanceof FrameNode frame) {
        frame.local.replaceAll(type -> old.contains(type) ? label : type);
        frame.stack.replaceAll(type -> old.contains(type) ? label : type);
      }
    }
    return label;
  }

  private void weaveCatch(LabelNode handler) {
    insertBefore(
        Objects.requireNonNull(Code.firstReal(handler)),
        Code.listOf(new InsnNode(DUP), hook("catching", Type.getType(Throwable.class))));
  }

  /** Suspends the guards meanwhile, since a trap would break the class for good. */
  static void weaveInitialiser(String owner, MethodNode initialiser) {
    Function<Temporary, InsnList> end =
        suspended -> Code.listOf(suspended.load(), hook("endInitialiser", Code.OBJECT));
    InsnList begin =
        Code.listOf(
            new LdcInsnNode(Type.getObjectType(owner).getClassName()),
            Code.hook(Traps.class, "beginInitialiser", Code.OBJECT, Type.getType(String.class)));
    Bracket.weave(initialiser, Code.OBJECT, begin, end, end);
  }

  static MethodInsnNode hook(String name, Type... parameters) {
    return Code.hook(Traps.class, name, Type.VOID_TYPE, parameters);
  }
}
