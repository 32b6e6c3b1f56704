package io.oneheap.runtime.jvm;

import static java.util.Objects.requireNonNull;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.INVOKEDYNAMIC;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.PUTSTATIC;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceValue;

/** What a step's operand is made from, through variables, final statics and calls of the JDK. */
final class Operand {
  private static final String GIVES_TEXT = ")Ljava/lang/String;";

  private final Function<String, OwnCode> lineages;
  private final Function<MethodNode, Frame<SourceValue>[]> frames;
  private final Set<AbstractInsnNode> sources = new HashSet<>();
  private final Set<String> literals = new HashSet<>();
  private boolean worksOutText;
  private boolean isTraced = true;

  /**
   * @param depth counts from the top of the stack, which is 0
   */
  Operand(
      MethodNode method,
      AbstractInsnNode step,
      int depth,
      Function<String, OwnCode> lineages,
      Function<MethodNode, Frame<SourceValue>[]> frames) {
    this.lineages = lineages;
    this.frames = frames;
    addOperand(method, step, depth);
  }

  /** Tells whether it can only be a lambda or an object that those steps make. */
  boolean isTraced() {
    return isTraced;
  }

  /** For a field's or a method's handle, returns false if it was looked up by another name. */
  boolean mayName(String member) {
    return worksOutText || literals.isEmpty() || literals.contains(member);
  }

  private void addOperand(MethodNode method, AbstractInsnNode step, int depth) {
    Frame<SourceValue> frame = frameAt(method, step);
    if (frame != null) { // Dead code has none.
      add(method, frame.getStack(frame.getStackSize() - 1 - depth));
    }
  }

  private @Nullable Frame<SourceValue> frameAt(MethodNode method, AbstractInsnNode step) {
    return frames.apply(method)[method.instructions.indexOf(step)];
  }

  private void add(MethodNode method, SourceValue value) {
    isTraced &= !value.insns.isEmpty(); // A parameter has none.
    for (AbstractInsnNode source : value.insns) {
      if (sources.add(source)) {
        addSource(method, source);
      }
    }
  }

  private void addSource(MethodNode method, AbstractInsnNode step) {
    if (step instanceof MethodInsnNode call && call.owner.startsWith("java/")) {
      worksOutText |= call.desc.endsWith(GIVES_TEXT);
      for (int depth = 0; depth < typesIn(call).size(); depth++) {
        addOperand(method, call, depth);
      }
    } else if (step instanceof LdcInsnNode constant && constant.cst instanceof String text) {
      literals.add(text);
    } else {
      switch (step.getOpcode()) {
        case ALOAD ->
            add(method, requireNonNull(frameAt(method, step)).getLocal(((VarInsnNode) step).var));
        case ASTORE, CHECKCAST, DUP -> addOperand(method, step, 0);
        case GETSTATIC -> addStatic((FieldInsnNode) step);
        case INVOKEDYNAMIC ->
            worksOutText |= ((InvokeDynamicInsnNode) step).desc.endsWith(GIVES_TEXT);
        // Any code may add to one of the JDK's collections.
        case NEW -> isTraced &= !((TypeInsnNode) step).desc.startsWith("java/");
        default -> isTraced = false;
      }
    }
  }

  private void addStatic(FieldInsnNode read) {
    OwnCode owner = lineages.apply(read.owner);
    if (owner.classes().stream()
        .flatMap(each -> each.fields.stream())
        .noneMatch(field -> field.name.equals(read.name) && (field.access & ACC_FINAL) != 0)) {
      isTraced = false;
    } else if (!read.owner.startsWith("java/")) {
      for (MethodNode method : owner.methods().filter(it -> it.name.equals("<clinit>")).toList()) {
        OwnCode.stepsOf(method)
            .filter(
                it -> it.getOpcode() == PUTSTATIC && ((FieldInsnNode) it).name.equals(read.name))
            .forEach(store -> addOperand(method, store, 0));
      }
    }
  }

  /** Returns the types of a call's operands, from its receiver on. */
  static List<Type> typesIn(MethodInsnNode call) {
    List<Type> types = new ArrayList<>(List.of(Type.getArgumentTypes(call.desc)));
    if (call.getOpcode() != INVOKESTATIC) {
      types.add(0, Type.getObjectType(call.owner));
    }
    return types;
  }
}
