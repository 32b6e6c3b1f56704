package io.oneheap.agent;

import static io.oneheap.agent.Code.OBJECT;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.RETURN;
import static org.objectweb.asm.Opcodes.V17;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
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
 * calls it. Only methods that use a field change. The others are built on those.
 */
final class AtomicWeaver {
  // The bridge's fields, for the like methods of Diversion.
  static final String DIVERTS = "diverts";
  static final String CALL = "call";
  static final String COPY = "forSerialization";

  private static final Type BRIDGE = Type.getObjectType("jdk/internal/misc/OneHeapBridge");
  private static final Type PREDICATE = Type.getType(Predicate.class);
  private static final Type FUNCTION = Type.getType(Function.class);
  private static final Method TEST = Method.getMethod("boolean test(Object)");
  private static final Method APPLY = Method.getMethod("Object apply(Object)");
  private static final int CALL_LENGTH = 5;

  private AtomicWeaver() {}

  static byte[] bridge() {
    ClassWriter writer = new ClassWriter(0);
    writer.visit(
        V17, ACC_PUBLIC | ACC_FINAL, BRIDGE.getInternalName(), null, "java/lang/Object", null);
    writer.visitField(ACC_PUBLIC | ACC_STATIC, DIVERTS, PREDICATE.getDescriptor(), null, null);
    writer.visitField(ACC_PUBLIC | ACC_STATIC, CALL, FUNCTION.getDescriptor(), null, null);
    writer.visitField(ACC_PUBLIC | ACC_STATIC, COPY, FUNCTION.getDescriptor(), null, null);
    return writer.toByteArray();
  }

  static byte[] weaveAtomic(byte[] classFile) {
    return rewrite(classFile, AtomicWeaver::usesState, AtomicWeaver::divert);
  }

  /**
   * Serialization reads real fields. It gets a copy's, after it has noted the object's identity.
   */
  static byte[] weaveSerialization(byte[] classFile) {
    return rewrite(
        classFile,
        method -> method.name.equals("writeSerialData"),
        method ->
            method.instructions.insert(
                generate(
                    method,
                    code -> {
                      code.getStatic(BRIDGE, COPY, FUNCTION);
                      code.loadArg(0);
                      code.invokeInterface(FUNCTION, APPLY);
                      code.storeArg(0);
                    })));
  }

  private static byte[] rewrite(
      byte[] classFile, Predicate<MethodNode> chosen, Consumer<MethodNode> change) {
    ClassNode node = new ClassNode();
    new ClassReader(classFile).accept(node, ClassReader.SKIP_FRAMES);
    List<MethodNode> methods = node.methods.stream().filter(chosen).toList();
    if (methods.isEmpty()) {
      throw new UnweavableException(node.name + " lacks the methods that OneHeap knows");
    }
    methods.forEach(change);
    // Unlike an application's, these frames may be computed: that loads only classes of the JDK.
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_FRAMES);
    node.accept(writer);
    return writer.toByteArray();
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
          code.getStatic(BRIDGE, DIVERTS, PREDICATE);
          code.loadThis();
          code.invokeInterface(PREDICATE, TEST);
          code.ifZCmp(GeneratorAdapter.EQ, unshared);
          code.getStatic(BRIDGE, CALL, FUNCTION);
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

  private static void store(GeneratorAdapter code, int index, Type type, Runnable load) {
    code.dup();
    code.push(index);
    load.run();
    code.valueOf(type);
    code.arrayStore(OBJECT);
  }

  private static InsnList generate(MethodNode method, Consumer<GeneratorAdapter> body) {
    MethodNode piece = new MethodNode();
    body.accept(new GeneratorAdapter(piece, method.access, method.name, method.desc));
    return piece.instructions;
  }
}
