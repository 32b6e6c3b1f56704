package io.oneheap.agent.classfile;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.BASTORE;
import static org.objectweb.asm.Opcodes.F_NEW;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.IFNULL;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.RETURN;

import io.oneheap.agent.classfile.Code.Temporary;
import io.oneheap.runtime.calls.CallMoments;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;

/**
 * Makes a method read one moment, in place, so that stack traces stay as they were:
 *
 * <pre>
 * boolean[] cell = enter;
 * try { body; leave(cell); } catch (Throwable e) { if (cell != null) cell[0] = false; throw e; }
 * </pre>
 *
 * <p>The handler makes no call, so it cannot overflow the stack. See {@link CallMoments}.
 */
public final class Bracket {
  public static final Type CELL = Type.getType(boolean[].class);

  private Bracket() {}

  /** Returns the methods of these names that have code. */
  public static List<MethodNode> methodsOf(ClassNode node, Set<String> names) {
    return node.methods.stream()
        .filter(method -> names.contains(method.name) && (method.access & ACC_ABSTRACT) == 0)
        .toList();
  }

  /** Takes code that pushes the cell, and returns the variable that has it. */
  public static Temporary weave(MethodNode method, InsnList enter) {
    return weave(
        method,
        CELL,
        enter,
        cell ->
            Code.listOf(cell.load(), Code.hook(CallMoments.class, "leave", Type.VOID_TYPE, CELL)),
        Bracket::clear);
  }

  /** The JDK cannot see the runtime, so it also leaves by itself. Its frames are computed later. */
  public static void weaveInJdk(MethodNode method, InsnList enter) {
    weave(method, CELL, enter, Bracket::clear, Bracket::clear);
  }

  /** Keeps what {@code enter} pushes, for the code that runs on a return or on a throw. */
  public static Temporary weave(
      MethodNode method,
      Type kept,
      InsnList enter,
      Function<Temporary, InsnList> leave,
      Function<Temporary, InsnList> unwind) {
    Temporary cell = Temporary.inEveryFrame(method, kept);
    InsnList code = method.instructions;
    for (AbstractInsnNode instruction : code.toArray()) {
      if (instruction.getOpcode() >= IRETURN && instruction.getOpcode() <= RETURN) {
        code.insertBefore(instruction, leave.apply(cell));
      }
    }
    LabelNode start = new LabelNode();
    LabelNode handler = new LabelNode();
    enter.add(Code.listOf(cell.store(), start));
    code.insert(enter);
    code.add(Code.listOf(handler, throwing(cell)));
    code.add(unwind.apply(cell));
    code.add(Code.listOf(throwing(cell), new InsnNode(ATHROW)));
    method.tryCatchBlocks.add(new TryCatchBlockNode(start, handler, handler, null));
    return cell;
  }

  static InsnList clear(Temporary cell) {
    return clearAndThen(cell, new InsnList());
  }

  /** The other code runs only if there is a cell. */
  static InsnList clearAndThen(Temporary cell, InsnList more) {
    LabelNode done = new LabelNode();
    InsnList code =
        Code.listOf(
            cell.load(),
            new JumpInsnNode(IFNULL, done),
            cell.load(),
            new InsnNode(ICONST_0),
            new InsnNode(ICONST_0),
            new InsnNode(BASTORE));
    code.add(more);
    code.add(done);
    return code;
  }

  private static FrameNode throwing(Temporary cell) {
    Object[] stack = {Type.getInternalName(Throwable.class)};
    FrameNode frame = new FrameNode(F_NEW, 0, new Object[0], stack.length, stack);
    cell.addTo(frame);
    return frame;
  }
}
