package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.ANEWARRAY;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.DASTORE;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.IALOAD;
import static org.objectweb.asm.Opcodes.IASTORE;
import static org.objectweb.asm.Opcodes.IF_ACMPEQ;
import static org.objectweb.asm.Opcodes.IF_ACMPNE;
import static org.objectweb.asm.Opcodes.LASTORE;
import static org.objectweb.asm.Opcodes.NEWARRAY;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.SALOAD;
import static org.objectweb.asm.Opcodes.SASTORE;

import io.oneheap.agent.classfile.ArrayCallees;
import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Code.Temporary;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Label;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.AnalyzerAdapter;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * The verifier's types on the operand stack before a method's original accesses, calls and returns.
 */
public final class StackTypes {
  private final IdentityHashMap<AbstractInsnNode, List<Object>> stacks = new IdentityHashMap<>();

  /** The instructions that meet an array which only the operand stack has ever held. */
  private final Set<AbstractInsnNode> onFreshArray = new HashSet<>();

  /** The variables at each call that may get a handler, a word each. */
  private final IdentityHashMap<AbstractInsnNode, List<Object>> locals = new IdentityHashMap<>();

  private boolean knowsTypes;
  private String owner = "";

  /** Knows nothing, as for a class file with no frames. */
  public StackTypes() {
    knowsTypes = false;
  }

  public StackTypes(String owner, MethodNode method) {
    this(owner, method, call -> ArrayCallees.takesArray(call.desc));
  }

  StackTypes(String owner, MethodNode method, Predicate<MethodInsnNode> mayGetHandler) {
    knowsTypes = true;
    this.owner = owner;
    AnalyzerAdapter analyzer =
        new AnalyzerAdapter(owner, method.access, method.name, method.desc, null);
    BitSet fresh = new BitSet(); // By place on the stack.
    for (AbstractInsnNode instruction : method.instructions) {
      if (analyzer.stack != null) {
        if (isAskedAbout(instruction)) {
          stacks.put(instruction, new ArrayList<>(analyzer.stack));
        }
        if (instruction instanceof MethodInsnNode call && mayGetHandler.test(call)) {
          locals.put(call, new ArrayList<>(analyzer.locals));
        }
        followFreshArrays(instruction, analyzer.stack.size() - 1, fresh);
      } else if (instruction.getOpcode() >= 0) {
        knowsTypes = false; // The JVM keeps no frames of a class that it did not verify.
      }
      instruction.accept(analyzer);
    }
  }

  public boolean knowsTypes() {
    return knowsTypes;
  }

  String owner() {
    return owner;
  }

  /**
   * Returns the frame of a handler for a call, or null if there are no frames. It also knows the
   * variables that have been added since.
   */
  @Nullable FrameNode handlerFrameAt(MethodInsnNode call, List<Temporary> added) {
    List<Object> words = locals.get(call);
    return words == null ? null : handlerFrame(words, added);
  }

  static FrameNode handlerFrame(List<Object> words, List<Temporary> added) {
    List<Object> types = new ArrayList<>();
    for (int i = 0; i < words.size(); i++) {
      Object type = words.get(i);
      types.add(type instanceof Label ? Opcodes.TOP : type); // No handler uses a half-made object.
      i += Opcodes.LONG.equals(type) || Opcodes.DOUBLE.equals(type) ? 1 : 0;
    }
    Object[] caught = {UnwindingWeaver.THROWABLE.getInternalName()};
    FrameNode frame = new FrameNode(Opcodes.F_NEW, types.size(), types.toArray(), 1, caught);
    added.forEach(variable -> variable.addTo(frame));
    return frame;
  }

  /** Keeping the stack at every instruction would slow an application's start. */
  private static boolean isAskedAbout(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    return (opcode >= IALOAD && opcode <= SALOAD)
        || (opcode >= IASTORE && opcode <= SASTORE)
        || opcode == ARETURN
        || opcode == IF_ACMPEQ
        || opcode == IF_ACMPNE
        || opcode == PUTFIELD
        || (instruction instanceof MethodInsnNode call && !call.desc.startsWith("()"));
  }

  /** A compiler fills a new array by repeating {@code dup}, the index, the value and a store. */
  private void followFreshArrays(AbstractInsnNode instruction, int top, BitSet fresh) {
    int opcode = instruction.getOpcode();
    if (opcode == NEWARRAY || opcode == ANEWARRAY) {
      fresh.set(top);
    } else if (opcode >= IASTORE && opcode <= SASTORE) {
      fresh.clear(top);
      int original = top - (opcode == LASTORE || opcode == DASTORE ? 4 : 3);
      if (original >= 0 && fresh.get(original)) {
        onFreshArray.add(instruction);
      }
    } else if (opcode >= 0 && top >= 0 && fresh.get(top)) {
      onFreshArray.add(instruction);
      fresh.set(top, opcode == DUP && Survey.pushesIndex(instruction.getNext().getOpcode()));
    } else if (instruction instanceof FrameNode && top >= 0) {
      fresh.clear(top); // Another path may bring another array.
    }
  }

  /** Tells whether a store's array, or a call's last argument, is too new to be shared. */
  boolean isFreshAt(AbstractInsnNode instruction) {
    return onFreshArray.contains(instruction);
  }

  /** Returns the type {@code words} below the top, if it is an array's. */
  @Nullable Type arrayAt(AbstractInsnNode instruction, int words) {
    return at(instruction, words) instanceof String name && name.startsWith("[")
        ? Type.getType(name)
        : null;
  }

  /** Returns the internal name of the type {@code words} below the top, if it is known. */
  @Nullable String classAt(AbstractInsnNode instruction, int words) {
    return knowsTypes && at(instruction, words) instanceof String name ? name : null;
  }

  /** Tells whether nothing is known of a reference, so that it could be an array. */
  boolean mayBeObjectAt(AbstractInsnNode instruction, int words) {
    return !knowsTypes || Code.OBJECT.getInternalName().equals(at(instruction, words));
  }

  boolean isUnconstructedThis(AbstractInsnNode instruction, int words) {
    return Opcodes.UNINITIALIZED_THIS.equals(at(instruction, words));
  }

  private @Nullable Object at(AbstractInsnNode instruction, int words) {
    List<Object> stack = stacks.get(instruction);
    return stack == null ? null : stack.get(stack.size() - 1 - words);
  }
}
