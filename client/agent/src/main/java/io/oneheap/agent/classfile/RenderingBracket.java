package io.oneheap.agent.classfile;

import static io.oneheap.agent.classfile.Bracket.CELL;
import static io.oneheap.agent.classfile.Code.OBJECT;
import static org.objectweb.asm.Opcodes.AASTORE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ANEWARRAY;
import static org.objectweb.asm.Opcodes.BIPUSH;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.IFNULL;
import static org.objectweb.asm.Opcodes.IRETURN;

import io.oneheap.agent.classfile.Code.Temporary;
import io.oneheap.runtime.calls.CallMoments;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** A {@link Bracket} that keeps its method's arguments, so that the runtime can call it again. */
public final class RenderingBracket {
  private static final Type CALL = Type.getType(Object[].class);
  private static final Type THROWABLE = Type.getType(Throwable.class);

  private RenderingBracket() {}

  /** Brackets a rendering. See {@link CallMoments#leaveRendering}. */
  public static void weave(String owner, MethodNode method, InsnList enter) {
    Type result = Type.getReturnType(method.desc);
    boolean takesObjects =
        Arrays.stream(Type.getArgumentTypes(method.desc)).allMatch(Code::isReference);
    if (takesObjects && result.equals(Type.VOID_TYPE)) {
      weaveStreamed(owner, method, enter);
      return;
    } else if (!takesObjects || !Code.isReference(result)) {
      Bracket.weave(method, enter);
      return;
    }
    weaveRepeatable(
        describeCall(owner, method),
        method,
        enter,
        (call, cell) ->
            Code.listOf(
                call.load(),
                cell.load(),
                Code.hook(CallMoments.class, "leaveRendering", OBJECT, OBJECT, CALL, CELL),
                castResult(method)),
        call ->
            Code.listOf(
                call.load(),
                Code.hook(CallMoments.class, "unwindRendering", OBJECT, THROWABLE, CALL)));
  }

  private static void weaveStreamed(String owner, MethodNode method, InsnList enter) {
    InsnList marked = describeCall(owner, method);
    marked.add(Code.hook(CallMoments.class, "markOutput", CALL, CALL));
    weaveRepeatable(
        marked,
        method,
        enter,
        (call, cell) ->
            Code.listOf(
                call.load(),
                cell.load(),
                Code.hook(CallMoments.class, "leaveStreamed", Type.VOID_TYPE, CALL, CELL)),
        call ->
            Code.listOf(
                call.load(),
                Code.hook(CallMoments.class, "unwindStreamed", Type.VOID_TYPE, THROWABLE, CALL)));
  }

  /**
   * Takes code that does {@link CallMoments#inOneMoment} and {@link CallMoments#unwindRendering},
   * given the variable with the call.
   */
  public static void weaveInJdk(
      String owner,
      MethodNode method,
      InsnList enter,
      Function<Temporary, InsnList> inOneMoment,
      Function<Temporary, InsnList> unwind) {
    weaveRepeatable(
        describeCall(owner, method),
        method,
        enter,
        (call, cell) -> {
          LabelNode done = new LabelNode();
          InsnList code = Code.listOf(cell.load(), new JumpInsnNode(IFNULL, done));
          code.add(inOneMoment.apply(call));
          code.add(Code.listOf(castResult(method), done));
          code.add(Bracket.clear(cell));
          return code;
        },
        unwind);
  }

  private static void weaveRepeatable(
      InsnList entry,
      MethodNode method,
      InsnList enter,
      BiFunction<Temporary, Temporary, InsnList> leave,
      Function<Temporary, InsnList> afterThrow) {
    Temporary call = Temporary.inEveryFrame(method, CALL);
    entry.add(call.store());
    entry.add(enter);
    List<TryCatchBlockNode> exits = new ArrayList<>();
    Function<Temporary, InsnList> markedLeave =
        cell -> {
          TryCatchBlockNode exit =
              new TryCatchBlockNode(new LabelNode(), new LabelNode(), null, null);
          exits.add(exit);
          InsnList code = leave.apply(call, cell);
          code.insert(exit.start);
          code.add(exit.end);
          return code;
        };
    // The cell is cleared first, in case the call overflows the stack.
    Function<Temporary, InsnList> unwind =
        cell -> Bracket.clearAndThen(cell, returning(method, afterThrow.apply(call)));
    Bracket.weave(method, CELL, entry, markedLeave, unwind);
    AbstractInsnNode rethrow = method.instructions.getLast();
    LabelNode outermost = method.tryCatchBlocks.get(method.tryCatchBlocks.size() - 1).handler;
    for (AbstractInsnNode each = outermost; each != rethrow; each = each.getNext()) {
      if (each instanceof FrameNode frame) {
        frame.local.set(call.index(), Code.inFrame(CALL));
      }
    }
    // What the second run throws has passed the method's own handlers already.
    exits.forEach(exit -> exit.handler = outermost);
    method.tryCatchBlocks.addAll(0, exits);
  }

  private static InsnList returning(MethodNode method, InsnList code) {
    Type result = Type.getReturnType(method.desc);
    if (!result.equals(Type.VOID_TYPE)) {
      code.add(castResult(method));
    }
    code.add(new InsnNode(result.getOpcode(IRETURN)));
    return code;
  }

  private static InsnList describeCall(String owner, MethodNode method) {
    String signature = owner.replace('/', '.') + " " + method.name + " " + method.desc;
    int arguments =
        Type.getArgumentCount(method.desc) + ((method.access & ACC_STATIC) == 0 ? 1 : 0);
    InsnList code =
        Code.listOf(
            new IntInsnNode(BIPUSH, 1 + arguments),
            new TypeInsnNode(ANEWARRAY, OBJECT.getInternalName()));
    for (int i = 0; i <= arguments; i++) {
      code.add(new InsnNode(DUP));
      code.add(new IntInsnNode(BIPUSH, i));
      code.add(i == 0 ? new LdcInsnNode(signature) : new VarInsnNode(ALOAD, i - 1));
      code.add(new InsnNode(AASTORE));
    }
    return code;
  }

  private static TypeInsnNode castResult(MethodNode method) {
    return new TypeInsnNode(CHECKCAST, Type.getReturnType(method.desc).getInternalName());
  }
}
