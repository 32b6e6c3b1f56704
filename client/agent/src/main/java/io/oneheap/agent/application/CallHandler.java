package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.ATHROW;

import io.oneheap.agent.classfile.Code;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;

/**
 * Code at a method's end that runs if a call throws. The exception then goes where it would have
 * gone.
 */
final class CallHandler {
  private final MethodNode method;
  private final LabelNode start = new LabelNode();

  /**
   * Adds a handler for calls that lie in the same ranges.
   *
   * @param frame null for a class file with no frames
   * @param body finds the exception on the stack, and leaves it there
   */
  CallHandler(
      MethodNode method, List<TryCatchBlockNode> ranges, @Nullable FrameNode frame, InsnList body) {
    this.method = method;
    LabelNode end = new LabelNode();
    for (TryCatchBlockNode range : ranges) {
      method.tryCatchBlocks.add(new TryCatchBlockNode(start, end, range.handler, range.type));
    }
    method.instructions.add(frame == null ? Code.listOf(start) : Code.listOf(start, frame));
    method.instructions.add(body);
    method.instructions.add(Code.listOf(new InsnNode(ATHROW), end));
  }

  static List<TryCatchBlockNode> rangesAround(MethodNode method, AbstractInsnNode call) {
    InsnList code = method.instructions;
    int at = code.indexOf(call);
    return method.tryCatchBlocks.stream()
        .filter(range -> code.indexOf(range.start) < at && at < code.indexOf(range.end))
        .toList();
  }

  void cover(AbstractInsnNode call) {
    LabelNode before = new LabelNode();
    LabelNode after = new LabelNode();
    method.instructions.insertBefore(call, before);
    method.instructions.insert(call, after);
    method.tryCatchBlocks.add(0, new TryCatchBlockNode(before, after, start, null));
  }
}
