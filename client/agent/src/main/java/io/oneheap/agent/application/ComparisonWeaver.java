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
import io.oneheap.runtime.sharing.HeapStrings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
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
 * HeapBoxes} each box that is made with {@code new}, and {@link HeapStrings} each such copy of a
 * string.
 */
public final class ComparisonWeaver {
  private static final String STRING = "java/lang/String";
  private static final Set<String> COPYING = Set.of("()V", "(Ljava/lang/String;)V");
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

  static void weave(MethodNode method, Set<AbstractInsnNode> stringCopies) {
    for (JumpInsnNode jump : allIn(method)) {
      ask("isSame", method, jump);
    }
    // For each box or string under construction, whether a reference outlasts its constructor.
    Deque<Boolean> stayOnStack = new ArrayDeque<>();
    for (AbstractInsnNode step : method.instructions.toArray()) {
      if (step.getOpcode() == NEW && isBoxOrString(((TypeInsnNode) step).desc)) {
        stayOnStack.push(step.getNext().getOpcode() == DUP);
      } else if (step instanceof MethodInsnNode call
          && call.name.equals("<init>")
          && isBoxOrString(call.owner)
          && Boolean.TRUE.equals(stayOnStack.poll())
          && (constructsBox(call) || stringCopies.contains(call))) {
        Class<?> hooks = constructsBox(call) ? HeapBoxes.class : HeapStrings.class;
        method.instructions.insert(
            call,
            Code.listOf(
                new InsnNode(DUP), Code.hook(hooks, "constructed", Type.VOID_TYPE, Code.OBJECT)));
      }
    }
  }

  private static boolean isBoxOrString(String type) {
    return type.equals(STRING) || BOX.matcher(type).matches();
  }

  /**
   * Returns the constructors whose only purpose is a string that no other is. It takes unwoven
   * code. A static initializer's strings are left to {@link ConstantWeaver}.
   */
  static Set<AbstractInsnNode> stringCopiesIn(MethodNode method) {
    Set<AbstractInsnNode> copies = new HashSet<>();
    for (AbstractInsnNode step : method.instructions) {
      if (step instanceof MethodInsnNode call
          && call.owner.equals(STRING)
          && call.name.equals("<init>")
          && (COPYING.contains(call.desc) || givesChars(call.getPrevious()))) {
        copies.add(call);
      }
    }
    return method.name.equals("<clinit>") ? Set.of() : copies;
  }

  private static boolean givesChars(AbstractInsnNode step) {
    return step instanceof MethodInsnNode call
        && call.owner.equals(STRING)
        && call.name.equals("toCharArray");
  }

  static boolean constructsBox(AbstractInsnNode instruction) {
    return instruction instanceof MethodInsnNode call
        && call.name.equals("<init>")
        && BOX.matcher(call.owner).matches();
  }
}
