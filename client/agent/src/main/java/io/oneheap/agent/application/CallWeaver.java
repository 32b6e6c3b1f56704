package io.oneheap.agent.application;

import static io.oneheap.agent.classfile.Code.OBJECT;
import static org.objectweb.asm.Opcodes.ACC_BRIDGE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.IALOAD;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.SALOAD;

import io.oneheap.agent.classfile.Bracket;
import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Outline;
import io.oneheap.agent.classfile.RenderingBracket;
import io.oneheap.runtime.calls.CallMoments;
import io.oneheap.runtime.spi.Woven;
import java.util.Arrays;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LookupSwitchInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Puts a {@link Bracket} around each method that could read two things for a shared object. */
final class CallWeaver {
  private static final Type STRING = Type.getType(String.class);

  /** Given only numbers and strings, their methods read nothing that is shared. */
  private static final Set<String> VALUE_CLASSES =
      Set.of(
          "java/lang/Boolean",
          "java/lang/Byte",
          "java/lang/Character",
          "java/lang/Double",
          "java/lang/Float",
          "java/lang/Integer",
          "java/lang/Long",
          "java/lang/Short",
          "java/lang/String");

  private CallWeaver() {}

  /** Tells whether a method needs a bracket. It reads unwoven code. */
  static boolean isNeeded(Outline outline, MethodNode method) {
    return (outline.shareable() || outline.isInterface())
        && (method.access & (ACC_STATIC | ACC_BRIDGE)) == 0
        && !method.name.equals("<init>")
        && mayReadTwice(method.instructions);
  }

  private static boolean mayReadTwice(InsnList code) {
    int reads = 0;
    boolean loops = false;
    for (AbstractInsnNode instruction : code) {
      int opcode = instruction.getOpcode();
      if (opcode == GETFIELD || (opcode >= IALOAD && opcode <= SALOAD)) {
        reads++;
      } else if (callsWhatMayRead(instruction)) {
        return true;
      }
      loops |= mayJumpBack(code, instruction);
    }
    return reads > (loops ? 0 : 1);
  }

  private static boolean mayJumpBack(InsnList code, AbstractInsnNode instruction) {
    return instruction instanceof JumpInsnNode jump
        ? code.indexOf(jump.label) < code.indexOf(jump)
        : instruction instanceof TableSwitchInsnNode || instruction instanceof LookupSwitchInsnNode;
  }

  private static boolean callsWhatMayRead(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      boolean hasNoReceiver = call.getOpcode() == INVOKESTATIC || call.name.equals("<init>");
      boolean isPlain =
          hasNoReceiver ? call.owner.startsWith("java/") : VALUE_CLASSES.contains(call.owner);
      return !isPlain || takesObjects(call.desc);
    }
    return instruction instanceof InvokeDynamicInsnNode call && takesObjects(call.desc);
  }

  private static boolean takesObjects(String descriptor) {
    return Arrays.stream(Type.getArgumentTypes(descriptor))
        .anyMatch(type -> Code.isReference(type) && !type.equals(STRING));
  }

  /** Comes after the other passes, so that the bracket is outermost and reads the real fields. */
  static void weave(Outline outline, MethodNode method) {
    if (isToString(method)) {
      RenderingBracket.weave(outline.name(), method, enter(outline, method));
    } else {
      Bracket.weave(method, enter(outline, method));
    }
  }

  private static boolean isToString(MethodNode method) {
    return method.name.equals("toString") && method.desc.startsWith("()");
  }

  private static InsnList enter(Outline outline, MethodNode method) {
    InsnList code = Code.listOf(new VarInsnNode(ALOAD, 0));
    if (outline.isInterface()) {
      code.add(Code.hook(CallMoments.class, "enterCallOn", Bracket.CELL, OBJECT));
      return code;
    }
    code.add(
        new FieldInsnNode(GETFIELD, outline.name(), Woven.STATE_FIELD, OBJECT.getDescriptor()));
    for (FieldNode field : outline.fields()) {
      if (isEnclosingInstance(field)) {
        code.add(new VarInsnNode(ALOAD, 0));
        code.add(new FieldInsnNode(GETFIELD, outline.name(), field.name, field.desc));
        code.add(Code.hook(CallMoments.class, "enterInnerCall", Bracket.CELL, OBJECT, OBJECT));
        return code;
      }
    }
    if (isToString(method)) {
      code.add(new VarInsnNode(ALOAD, 0));
      code.add(Code.hook(CallMoments.class, "enterToString", Bracket.CELL, OBJECT, OBJECT));
    } else {
      code.add(Code.hook(CallMoments.class, "enterCall", Bracket.CELL, OBJECT));
    }
    return code;
  }

  private static boolean isEnclosingInstance(FieldNode field) {
    return (field.access & (ACC_SYNTHETIC | ACC_STATIC)) == ACC_SYNTHETIC
        && field.name.startsWith("this$");
  }
}
