package io.oneheap.agent.classfile;

import static org.objectweb.asm.Opcodes.ILOAD;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.ISTORE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Small pieces of bytecode that the passes have in common. */
public final class Code {
  public static final Type OBJECT = Type.getType(Object.class);

  private Code() {}

  public static MethodInsnNode hook(Class<?> owner, String name, Type result, Type... parameters) {
    String descriptor = Type.getMethodDescriptor(result, parameters);
    return new MethodInsnNode(INVOKESTATIC, Type.getInternalName(owner), name, descriptor, false);
  }

  /** Has a call go to the hook of the same name, whose first parameter is the receiver. */
  public static void replaceWithHook(MethodInsnNode call, Class<?> hooks) {
    call.setOpcode(INVOKESTATIC);
    call.desc = "(L" + call.owner + ";" + call.desc.substring(1);
    call.owner = Type.getInternalName(hooks);
  }

  /** Has code that consumes a call's receiver run just before the call. */
  public static void withReceiver(MethodNode method, MethodInsnNode call, InsnList use) {
    InsnList before = listOf(new InsnNode(Opcodes.DUP));
    before.add(use);
    for (Type type : Type.getArgumentTypes(call.desc)) {
      Temporary argument = Temporary.in(method, type);
      before.insert(argument.store());
      before.add(argument.take());
    }
    method.instructions.insertBefore(call, before);
  }

  public static InsnList listOf(AbstractInsnNode... instructions) {
    InsnList list = new InsnList();
    for (AbstractInsnNode instruction : instructions) {
      list.add(instruction);
    }
    return list;
  }

  public static boolean isReference(Type type) {
    return type.getSort() >= Type.ARRAY;
  }

  public static Type erased(Type type) {
    return isReference(type) ? OBJECT : type;
  }

  /** Returns how the name of a hook for this type ends: {@code Int}, {@code Object} and so on. */
  public static String suffix(Type type) {
    String name = isReference(type) ? "object" : type.getClassName();
    return name.substring(0, 1).toUpperCase(Locale.ROOT) + name.substring(1);
  }

  /** Returns a type as a stack map frame spells it. */
  public static Object inFrame(Type type) {
    return switch (type.getSort()) {
      case Type.ARRAY, Type.OBJECT -> type.getInternalName();
      case Type.LONG -> Opcodes.LONG;
      case Type.DOUBLE -> Opcodes.DOUBLE;
      case Type.FLOAT -> Opcodes.FLOAT;
      default -> Opcodes.INTEGER;
    };
  }

  /** Returns the first instruction from here on, skipping labels, frames and line numbers. */
  public static @Nullable AbstractInsnNode firstReal(@Nullable AbstractInsnNode from) {
    while (from != null && from.getOpcode() < 0) {
      from = from.getNext();
    }
    return from;
  }

  /** Matches the calls that Kotlin puts around a finally clause in an inline function. */
  public static boolean isInlineMarker(@Nullable AbstractInsnNode instruction) {
    return instruction instanceof MethodInsnNode call
        && call.owner.equals("kotlin/jvm/internal/InlineMarker");
  }

  /** A local variable that a pass has added. */
  public record Temporary(Type type, int index) {
    /** Returns a variable that no frame knows, so it must not live across a jump target. */
    public static Temporary in(MethodNode method, Type type) {
      Temporary temporary = new Temporary(type, method.maxLocals);
      method.maxLocals += type.getSize();
      return temporary;
    }

    /** Returns a variable for any object that every frame knows, and so may live anywhere. */
    public static Temporary everywhereIn(MethodNode method) {
      Temporary variable = inEveryFrame(method, OBJECT);
      method.instructions.insert(listOf(new InsnNode(Opcodes.ACONST_NULL), variable.store()));
      return variable;
    }

    /** Returns a variable that every frame knows. The method must begin by setting it. */
    static Temporary inEveryFrame(MethodNode method, Type type) {
      Temporary variable = in(method, type);
      for (AbstractInsnNode instruction : method.instructions) {
        if (instruction instanceof FrameNode frame) {
          variable.addTo(frame);
        }
      }
      return variable;
    }

    /** Loads it for the last time. The interpreter would keep its object alive until the return. */
    public InsnList take() {
      return isReference(type)
          ? listOf(load(), new InsnNode(Opcodes.ACONST_NULL), store())
          : listOf(load());
    }

    public void addTo(FrameNode frame) {
      List<Object> locals = new ArrayList<>(frame.local);
      int wide = 0;
      for (Object local : locals) {
        wide += Opcodes.LONG.equals(local) || Opcodes.DOUBLE.equals(local) ? 1 : 0;
      }
      while (locals.size() + wide < index) {
        locals.add(Opcodes.TOP);
      }
      locals.add(inFrame(type));
      frame.local = locals;
    }

    public VarInsnNode load() {
      return new VarInsnNode(type.getOpcode(ILOAD), index);
    }

    public VarInsnNode store() {
      return new VarInsnNode(type.getOpcode(ISTORE), index);
    }
  }

  /** Moves the creation of a lambda into a new method of its class, and returns that. */
  public static MethodNode moveToMaker(
      ClassNode node, MethodNode method, InvokeDynamicInsnNode lambda, String prefix) {
    int access = Opcodes.ACC_PRIVATE | Opcodes.ACC_STATIC | Opcodes.ACC_SYNTHETIC;
    MethodNode maker =
        new MethodNode(access, prefix + node.methods.size(), lambda.desc, null, null);
    maker.maxLocals =
        Arrays.stream(Type.getArgumentTypes(lambda.desc)).mapToInt(Type::getSize).sum();
    GeneratorAdapter code = new GeneratorAdapter(maker, access, maker.name, lambda.desc);
    code.loadArgs();
    lambda.accept(code);
    code.returnValue();
    node.methods.add(maker);
    boolean inInterface = (node.access & Opcodes.ACC_INTERFACE) != 0;
    method.instructions.set(
        lambda,
        new MethodInsnNode(Opcodes.INVOKESTATIC, node.name, maker.name, maker.desc, inInterface));
    return maker;
  }
}
