package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.IASTORE;
import static org.objectweb.asm.Opcodes.ISTORE;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.PUTSTATIC;
import static org.objectweb.asm.Opcodes.SASTORE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Finds the loops that wait for the world with no sleep, lock or volatile read. Each round of one
 * needs a new moment. The code tells them from a slow getter, which no clock could.
 *
 * <ul>
 *   <li>A loop that reads input, such as a server's.
 *   <li>A spin, which changes nothing, so that only another thread can end it. It may ask a
 *       collection whether that has happened.
 *   <li>A loop of {@code run()}, or of a lambda like it, that steps through nothing, and so is a
 *       thread's main loop.
 * </ul>
 */
final class WaitingLoops {
  private static final List<String> INPUT_OWNERS =
      List.of("java/io/", "java/net/", "java/nio/channels/", "javax/net/", "java/util/Scanner");
  private static final List<String> INPUTS =
      List.of("accept", "hasNext", "next", "read", "receive", "select");
  private static final Set<String> STEPS = Set.of("hasNext", "hasPrevious", "hasMoreElements");

  /** What a spin may ask of a collection in {@code java.util}. */
  private static final Set<String> QUESTIONS =
      Set.of("isEmpty", "size", "contains", "containsKey", "get", "getOrDefault", "peek");

  private WaitingLoops() {}

  /** Returns the instructions ahead of which a new moment must start. It reads unwoven code. */
  static Set<AbstractInsnNode> renewalsIn(MethodNode method) {
    boolean isRun =
        method.desc.equals("()V")
            && (method.name.equals("run") || method.name.startsWith("lambda$"));
    InsnList code = method.instructions;
    Set<AbstractInsnNode> places = new LinkedHashSet<>();
    Map<LabelNode, List<JumpInsnNode>> loops = jumpsBack(code);
    if (loops.isEmpty()) {
      return places;
    }
    List<AbstractInsnNode> all = Arrays.asList(code.toArray());
    loops.forEach(
        (head, jumps) -> {
          List<AbstractInsnNode> loop =
              all.subList(code.indexOf(head), code.indexOf(jumps.get(jumps.size() - 1)) + 1);
          loop.stream().filter(WaitingLoops::isInput).forEach(call -> places.add(call.getNext()));
          if (isSpin(loop)) {
            loop.stream()
                .filter(WaitingLoops::isQuestion)
                .forEach(ask -> places.add(ask.getNext()));
            places.addAll(jumps);
          } else if (isRun && !stepsThroughSomething(loop)) {
            places.addAll(jumps);
          }
        });
    return places;
  }

  private static Map<LabelNode, List<JumpInsnNode>> jumpsBack(InsnList code) {
    Map<LabelNode, List<JumpInsnNode>> jumps = new LinkedHashMap<>();
    for (AbstractInsnNode instruction : code) {
      if (instruction instanceof JumpInsnNode jump
          && code.indexOf(jump.label) < code.indexOf(jump)) {
        jumps.computeIfAbsent(jump.label, head -> new ArrayList<>()).add(jump);
      }
    }
    return jumps;
  }

  private static boolean isInput(AbstractInsnNode instruction) {
    return instruction instanceof MethodInsnNode call
        && INPUT_OWNERS.stream().anyMatch(call.owner::startsWith)
        && INPUTS.stream().anyMatch(call.name::startsWith);
  }

  private static boolean isSpin(List<AbstractInsnNode> loop) {
    return loop.stream().noneMatch(WaitingLoops::mayChangeAnObject) && carried(loop).isEmpty();
  }

  private static boolean isQuestion(AbstractInsnNode instruction) {
    return instruction instanceof MethodInsnNode call
        && call.owner.startsWith("java/util/")
        && QUESTIONS.contains(call.name);
  }

  /** Tells whether a call only boxes, unboxes or compares. */
  private static boolean isPure(MethodInsnNode call) {
    return call.name.equals("equals")
        || (call.owner.startsWith("java/lang/")
            && (call.name.equals("valueOf") || call.name.endsWith("Value")));
  }

  private static boolean mayChangeAnObject(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    return (instruction instanceof MethodInsnNode call && !isQuestion(call) && !isPure(call))
        || instruction instanceof InvokeDynamicInsnNode
        || opcode == PUTFIELD
        || opcode == PUTSTATIC
        || (opcode >= IASTORE && opcode <= SASTORE);
  }

  /** Tells whether the loop's first test is of an iterator, or of what the last round has left. */
  private static boolean stepsThroughSomething(List<AbstractInsnNode> loop) {
    BitSet carried = carried(loop);
    for (AbstractInsnNode instruction : loop) {
      if ((instruction instanceof MethodInsnNode call && STEPS.contains(call.name))
          || (instruction instanceof VarInsnNode use && carried.get(use.var))) {
        return true;
      } else if (instruction instanceof JumpInsnNode) {
        break;
      }
    }
    return false;
  }

  /** Returns the local variables that a round reads before it writes them for the next. */
  private static BitSet carried(List<AbstractInsnNode> loop) {
    BitSet readFirst = new BitSet();
    BitSet written = new BitSet();
    for (AbstractInsnNode instruction : loop) {
      if (instruction instanceof IincInsnNode increment) {
        readFirst.set(increment.var, readFirst.get(increment.var) || !written.get(increment.var));
        written.set(increment.var);
      } else if (instruction instanceof VarInsnNode use) {
        if (use.getOpcode() >= ISTORE && use.getOpcode() <= ASTORE) {
          written.set(use.var);
        } else if (!written.get(use.var)) {
          readFirst.set(use.var);
        }
      }
    }
    readFirst.and(written);
    return readFirst;
  }
}
