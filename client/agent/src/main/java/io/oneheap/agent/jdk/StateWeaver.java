package io.oneheap.agent.jdk;

import static io.oneheap.agent.classfile.Code.OBJECT;
import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_BRIDGE;
import static org.objectweb.asm.Opcodes.ACC_NATIVE;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.RETURN;

import io.oneheap.runtime.fields.DivertedCalls;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Label;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.MethodNode;

/**
 * Rewrites a JDK class such as {@code Date} or {@code Throwable}, so that a shared instance goes to
 * {@link DivertedCalls} whoever calls it.
 */
public final class StateWeaver {
  private static final Type FUNCTION = Type.getType(Function.class);
  private static final Method APPLY = Method.getMethod("Object apply(Object)");
  private static final Type TRACE = Type.getType(StackTraceElement[].class);

  /** These read the private state of their argument. */
  private static final Set<String> COMPARISONS = Set.of("equals", "compareTo", "before", "after");

  private StateWeaver() {}

  public static void connect() throws ReflectiveOperationException {
    Predicate<Object> diverts = DivertedCalls::diverts;
    // Loading a class may itself use a date or an exception. So what they ask is linked first.
    if (diverts.test(new Object())) {
      throw new IllegalStateException("A new object is never shared");
    }
    Bridge.HAS_SHARED_STATE.set(diverts);
    Bridge.CALL_ON_COPY.set((Function<@Nullable Object[], @Nullable Object>) DivertedCalls::call);
  }

  public static void weave(ClassNode node, boolean onlyWriters) {
    if (TextWeaver.covers(node)) {
      TextWeaver.weave(node);
      return;
    }
    int kinds = ACC_PUBLIC | ACC_STATIC | ACC_ABSTRACT | ACC_NATIVE | ACC_BRIDGE;
    for (MethodNode method : node.methods) {
      boolean writes = DivertedCalls.isWriter(method.name);
      if ((method.access & kinds) == ACC_PUBLIC
          && !method.name.equals("<init>")
          && (writes || !onlyWriters)) {
        divert(method, writes);
      }
    }
  }

  /** A writer asks again before each return, since another thread may have shared it meanwhile. */
  private static void divert(MethodNode method, boolean writes) {
    boolean fillsTrace = method.name.equals("fillInStackTrace");
    for (AbstractInsnNode step : method.instructions.toArray()) {
      if (writes && !fillsTrace && step.getOpcode() >= IRETURN && step.getOpcode() <= RETURN) {
        method.instructions.insertBefore(step, callIfShared(method, true, false));
      }
    }
    if (COMPARISONS.contains(method.name)) {
      method.instructions.insert(AtomicWeaver.generate(method, StateWeaver::copySharedArgument));
    }
    method.instructions.insert(callIfShared(method, false, fillsTrace));
  }

  private static void copySharedArgument(GeneratorAdapter code) {
    Bridge.WITH_REAL_FIELDS.load().accept(code);
    code.loadArg(0);
    code.invokeInterface(FUNCTION, APPLY);
    code.checkCast(code.getArgumentTypes()[0]);
    code.storeArg(0);
  }

  private static InsnList callIfShared(MethodNode method, boolean hasWritten, boolean fillsTrace) {
    return AtomicWeaver.generate(
        method,
        code -> {
          Label unshared = code.newLabel();
          if (hasWritten) {
            code.invokeStatic(Type.getType(VarHandle.class), Method.getMethod("void fullFence()"));
          } else if (fillsTrace) {
            jumpIfNewException(code, unshared);
          }
          jumpIfUnshared(code, unshared);
          returnDiverted(code, method, hasWritten);
          code.mark(unshared);
        });
  }

  static void jumpIfUnshared(GeneratorAdapter code, Label target) {
    Bridge.HAS_SHARED_STATE.load().accept(code);
    code.loadThis();
    Bridge.HAS_SHARED_STATE.call().accept(code);
    code.ifZCmp(GeneratorAdapter.EQ, target);
  }

  /** Ends the method with what {@link DivertedCalls#call} returns or throws. */
  static void returnDiverted(GeneratorAdapter code, MethodNode method, boolean hasWritten) {
    Bridge.CALL_ON_COPY.load().accept(code);
    List<Runnable> call =
        List.of(
            code::loadThis,
            () -> code.push(method.name),
            () -> code.push(method.desc),
            hasWritten ? () -> code.push((String) null) : code::loadArgArray);
    code.push(call.size());
    code.newArray(OBJECT);
    for (int i = 0; i < call.size(); i++) {
      AtomicWeaver.store(code, i, OBJECT, call.get(i));
    }
    code.invokeInterface(FUNCTION, APPLY);
    code.unbox(code.getReturnType());
    code.returnValue();
  }

  /** Every constructor fills in the trace, so that must stay as cheap and as shallow as it was. */
  private static void jumpIfNewException(GeneratorAdapter code, Label target) {
    Type throwable = Type.getType(Throwable.class);
    code.loadThis();
    code.getField(throwable, "stackTrace", TRACE);
    code.getStatic(throwable, "UNASSIGNED_STACK", TRACE);
    code.ifCmp(TRACE, GeneratorAdapter.EQ, target);
  }
}
