package io.oneheap.agent.jdk;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.RETURN;

import io.oneheap.runtime.fields.DivertedCalls;
import io.oneheap.runtime.types.TextState;
import java.lang.invoke.VarHandle;
import java.util.function.Consumer;
import org.objectweb.asm.Label;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Does for {@code StringBuilder} and its base class what {@link StateWeaver} does for a date. The
 * whole JVM uses builders, so only one with {@link TextState#MARK} asks whether it is shared.
 */
final class TextWeaver {
  private static final Type BASE = Type.getObjectType("java/lang/AbstractStringBuilder");
  private static final Type BUILDER = Type.getType(StringBuilder.class);

  private TextWeaver() {}

  static boolean covers(ClassNode node) {
    return node.name.equals(BASE.getInternalName()) || node.name.equals(BUILDER.getInternalName());
  }

  /** The base class is not public, so the builder's own class declares every public method. */
  static void weave(ClassNode node) {
    for (MethodNode method : node.methods) {
      if ((method.access & (ACC_STATIC | ACC_ABSTRACT)) != 0 || method.name.equals("<init>")) {
        continue;
      }
      if (node.name.equals(BASE.getInternalName())) {
        weaveInBase(method);
      } else if ((method.access & ACC_PUBLIC) != 0) {
        divert(method);
      }
    }
  }

  /** A writer looks again before it returns, since another thread may have shared it meanwhile. */
  private static void divert(MethodNode method) {
    Consumer<GeneratorAdapter> lookAgain =
        code -> {
          code.invokeStatic(Type.getType(VarHandle.class), Method.getMethod("void acquireFence()"));
          ifShared(code, () -> StateWeaver.returnDiverted(code, method, true));
        };
    for (AbstractInsnNode step : method.instructions.toArray()) {
      if (step.getOpcode() >= IRETURN
          && step.getOpcode() <= RETURN
          && DivertedCalls.isWriter(method.name)) {
        method.instructions.insertBefore(step, AtomicWeaver.generate(method, lookAgain));
      }
    }
    begin(method, code -> ifShared(code, () -> StateWeaver.returnDiverted(code, method, false)));
  }

  /** Strings and other builders read a builder by its fields and its package's methods. */
  private static void weaveInBase(MethodNode method) {
    for (AbstractInsnNode step : method.instructions.toArray()) {
      if (step.getOpcode() == PUTFIELD && ((FieldInsnNode) step).name.equals("value")) {
        method.instructions.insert(
            step, AtomicWeaver.generate(method, code -> lookAfterGrowing(code, method)));
      }
    }
    if ((method.access & (ACC_PUBLIC | ACC_PRIVATE)) == 0) {
      begin(method, code -> ifShared(code, () -> returnFromCopy(code, method)));
    }
    begin(method, TextWeaver::copySharedArgument);
  }

  /** A new array may have replaced the one with the mark. */
  private static void lookAfterGrowing(GeneratorAdapter code, MethodNode method) {
    Label unshared = code.newLabel();
    code.loadThis();
    code.instanceOf(BUILDER);
    code.ifZCmp(GeneratorAdapter.EQ, unshared);
    StateWeaver.jumpIfUnshared(code, unshared);
    StateWeaver.returnDiverted(code, method, true);
    code.mark(unshared);
  }

  private static void returnFromCopy(GeneratorAdapter code, MethodNode method) {
    loadCopy(code, code::loadThis);
    code.loadArgs();
    code.invokeVirtual(BASE, new Method(method.name, method.desc));
    code.returnValue();
  }

  private static void copySharedArgument(GeneratorAdapter code) {
    Type[] arguments = code.getArgumentTypes();
    if (arguments.length == 1 && arguments[0].equals(BASE)) {
      Label unshared = code.newLabel();
      code.loadArg(0);
      code.ifNull(unshared);
      code.loadArg(0);
      jumpIfUnmarked(code, unshared);
      loadCopy(code, () -> code.loadArg(0));
      code.storeArg(0);
      code.mark(unshared);
    }
  }

  private static void loadCopy(GeneratorAdapter code, Runnable builder) {
    Bridge.WITH_REAL_FIELDS.load().accept(code);
    builder.run();
    Bridge.WITH_REAL_FIELDS.call().accept(code);
    code.checkCast(BASE);
  }

  private static void ifShared(GeneratorAdapter code, Runnable then) {
    Label unshared = code.newLabel();
    code.loadThis();
    jumpIfUnmarked(code, unshared);
    StateWeaver.jumpIfUnshared(code, unshared);
    then.run();
    code.mark(unshared);
  }

  /** Takes the builder from the stack. */
  private static void jumpIfUnmarked(GeneratorAdapter code, Label target) {
    code.getField(BASE, "value", Type.getType(byte[].class));
    code.arrayLength();
    code.push(TextState.MARK);
    code.math(GeneratorAdapter.AND, Type.INT_TYPE);
    code.push(TextState.MARK);
    code.ifICmp(GeneratorAdapter.NE, target);
  }

  private static void begin(MethodNode method, Consumer<GeneratorAdapter> body) {
    method.instructions.insert(AtomicWeaver.generate(method, body));
  }
}
