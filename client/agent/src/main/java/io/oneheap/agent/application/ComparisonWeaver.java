package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IFNE;
import static org.objectweb.asm.Opcodes.IF_ACMPEQ;
import static org.objectweb.asm.Opcodes.IF_ACMPNE;
import static org.objectweb.asm.Opcodes.NEW;

import io.oneheap.agent.classfile.Code;
import io.oneheap.runtime.fields.Comparisons;
import io.oneheap.runtime.sharing.HeapBoxes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Has {@link Comparisons} decide each {@code ==} and {@code !=} of references, and shows {@link
 * HeapBoxes} each box that is made with {@code new}.
 */
public final class ComparisonWeaver {
  private static final Pattern BOX =
      Pattern.compile("java/lang/(Boolean|Byte|Character|Short|Integer|Long|Float|Double)");

  private static final Set<String> NEVER_COPIED =
      Set.of("java/lang/Class", "java/lang/ClassLoader", "java/lang/Enum", "java/lang/Thread");

  private ComparisonWeaver() {}

  /** A jump, and the method of {@link Comparisons} that is to decide it. */
  public record Comparison(JumpInsnNode jump, String hook) {}

  /** Returns a library's comparisons, apart from those whose types no copy has. */
  public static List<Comparison> inLibrary(MethodNode method, StackTypes stacks) {
    List<Comparison> found = new ArrayList<>();
    for (JumpInsnNode jump : allIn(method)) {
      String one = typeAt(jump, 0, stacks);
      String other = typeAt(jump, 1, stacks);
      if (mayBeCopy(one) && mayBeCopy(other)) {
        boolean areJdks = one.startsWith("java/") && other.startsWith("java/");
        found.add(new Comparison(jump, areJdks ? "isSame" : "isSameOfLibraryType"));
      }
    }
    return found;
  }

  private static String typeAt(JumpInsnNode jump, int words, StackTypes stacks) {
    return Objects.requireNonNullElse(stacks.classAt(jump, words), "java/lang/Object");
  }

  private static boolean mayBeCopy(String type) {
    return !type.startsWith("[") && !NEVER_COPIED.contains(type);
  }

  private static List<JumpInsnNode> allIn(MethodNode method) {
    List<JumpInsnNode> jumps = new ArrayList<>();
    for (AbstractInsnNode step : method.instructions) {
      if (step.getOpcode() == IF_ACMPEQ || step.getOpcode() == IF_ACMPNE) {
        jumps.add((JumpInsnNode) step);
      }
    }
    return jumps;
  }

  public static void weave(MethodNode method, List<Comparison> comparisons) {
    for (Comparison each : comparisons) {
      ask(each.hook, method, each.jump);
    }
  }

  private static void ask(String hook, MethodNode method, JumpInsnNode jump) {
    method.instructions.insertBefore(
        jump, Code.hook(Comparisons.class, hook, Type.BOOLEAN_TYPE, Code.OBJECT, Code.OBJECT));
    jump.setOpcode(jump.getOpcode() == IF_ACMPEQ ? IFNE : IFEQ);
  }

  static void weave(MethodNode method) {
    for (JumpInsnNode jump : allIn(method)) {
      ask("isSame", method, jump);
    }
    // For each box under construction, whether a reference to it outlasts its constructor.
    Deque<Boolean> stayOnStack = new ArrayDeque<>();
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      int opcode = instruction.getOpcode();
      if (opcode == NEW && BOX.matcher(((TypeInsnNode) instruction).desc).matches()) {
        stayOnStack.push(instruction.getNext().getOpcode() == DUP);
      } else if (constructsBox(instruction) && Boolean.TRUE.equals(stayOnStack.poll())) {
        method.instructions.insert(
            instruction,
            Code.listOf(
                new InsnNode(DUP),
                Code.hook(HeapBoxes.class, "constructed", Type.VOID_TYPE, Code.OBJECT)));
      }
    }
  }

  static boolean constructsBox(AbstractInsnNode instruction) {
    return instruction instanceof MethodInsnNode call
        && call.name.equals("<init>")
        && BOX.matcher(call.owner).matches();
  }
}
