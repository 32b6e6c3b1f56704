package io.oneheap.agent.jdk;

import static io.oneheap.agent.classfile.Code.OBJECT;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.RETURN;

import io.oneheap.agent.classfile.UnweavableException;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.objectweb.asm.Label;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.MethodNode;

/**
 * Rewrites the JDK's atomic classes, so that a shared instance is diverted to the runtime whoever
 * calls it. Only methods that use a field or take a function change. The others are built on those.
 */
public final class AtomicWeaver {
  private static final Type PREDICATE = Type.getType(Predicate.class);
  private static final Type FUNCTION = Type.getType(Function.class);
  private static final Method TEST = Method.getMethod("boolean test(Object)");
  private static final Method APPLY = Method.getMethod("Object apply(Object)");
  private static final int CALL_LENGTH = 5;
  private static final Set<String> FUNCTIONAL =
      Set.of("getAndUpdate", "updateAndGet", "getAndAccumulate", "accumulateAndGet");

  /** The writes that are no fence, and so could pass the second look at the handle. */
  private static final Pattern UNORDERED =
      Pattern.compile(
          "lazySet|weakCompareAndSet|(set|.*[cC]ompareAnd.*)(Plain|Opaque|Acquire|Release)");

  private AtomicWeaver() {}

  public static void weave(ClassNode node) {
    List<MethodNode> methods = node.methods.stream().filter(AtomicWeaver::usesState).toList();
    if (methods.isEmpty()) {
      throw new UnweavableException(node.name + " lacks the methods that OneHeap knows");
    }
    methods.forEach(AtomicWeaver::divert);
    // The JDK's loops would be right, but between nodes most of their attempts lose.
    node.methods.stream()
        .filter(method -> takesFunction(method.name))
        .forEach(method -> method.instructions.insert(callIfShared(method, false)));
  }

  /**
   * Serialization reads real fields. It gets a copy's, after it has noted the object's identity.
   */
  public static void weaveSerialization(MethodNode writeSerialData) {
    writeSerialData.instructions.insert(
        generate(
            writeSerialData,
            code -> {
              Bridge.WITH_REAL_FIELDS.load().accept(code);
              code.loadArg(0);
              code.invokeInterface(FUNCTION, APPLY);
              code.storeArg(0);
            }));
  }

  /** Tells whether a method is one of the loops over the others, which use no field. */
  public static boolean takesFunction(String method) {
    return FUNCTIONAL.contains(method);
  }

  private static boolean usesState(MethodNode method) {
    return (method.access & (ACC_PUBLIC | ACC_STATIC)) == ACC_PUBLIC
        && !method.name.equals("<init>")
        && Arrays.stream(method.instructions.toArray()).anyMatch(FieldInsnNode.class::isInstance);
  }

  /** Asks again before each return, since another thread may have shared the atomic meanwhile. */
  private static void divert(MethodNode method) {
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (instruction.getOpcode() >= IRETURN && instruction.getOpcode() <= RETURN) {
        method.instructions.insertBefore(instruction, callIfShared(method, true));
      }
    }
    method.instructions.insert(callIfShared(method, false));
  }

  private static InsnList callIfShared(MethodNode method, boolean ranLocally) {
    return generate(
        method,
        code -> {
          Label unshared = code.newLabel();
          if (ranLocally && UNORDERED.matcher(method.name).matches()) {
            code.invokeStatic(Type.getType(VarHandle.class), Method.getMethod("void fullFence()"));
          }
          Bridge.DIVERTS.load().accept(code);
          code.loadThis();
          code.invokeInterface(PREDICATE, TEST);
          code.ifZCmp(GeneratorAdapter.EQ, unshared);
          Bridge.CALL.load().accept(code);
          code.push(CALL_LENGTH);
          code.newArray(OBJECT);
          store(code, 0, OBJECT, code::loadThis);
          store(code, 1, Type.BOOLEAN_TYPE, () -> code.push(ranLocally));
          store(code, 2, OBJECT, () -> code.push(method.name));
          Type[] parameters = code.getArgumentTypes();
          for (int i = 0; i < parameters.length; i++) {
            int argument = i;
            store(code, 3 + i, parameters[i], () -> code.loadArg(argument));
          }
          code.invokeInterface(FUNCTION, APPLY);
          code.unbox(code.getReturnType());
          code.returnValue();
          code.mark(unshared);
        });
  }

  static void store(GeneratorAdapter code, int index, Type type, Runnable load) {
    code.dup();
    code.push(index);
    load.run();
    code.valueOf(type);
    code.arrayStore(OBJECT);
  }

  static InsnList generate(MethodNode method, Consumer<GeneratorAdapter> body) {
    MethodNode piece = new MethodNode();
    body.accept(new GeneratorAdapter(piece, method.access, method.name, method.desc));
    return piece.instructions;
  }
}
