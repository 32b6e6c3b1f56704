package io.oneheap.agent.jdk;

import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.SWAP;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Code.Temporary;
import io.oneheap.runtime.shipping.Traps;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Calls {@link Traps#reflecting} wherever the JDK initialises a class for its caller. */
public final class InitialiserWeaver {
  /** Methods that are given the class, and the variable in which they have it. */
  private static final Map<String, Integer> TAKING_CLASS =
      Map.of(
          "jdk/internal/misc/Unsafe.ensureClassInitialized", 1,
          "java/io/ObjectStreamClass.lookup", 0);

  private InitialiserWeaver() {}

  public static void connect() throws ReflectiveOperationException {
    Traps.reflecting(null); // Links it, since loading a class may reflect.
    Bridge.REFLECTING.set((Consumer<Class<?>>) Traps::reflecting);
  }

  /** Leaves out serialization's class, which is woven along with its other hooks. */
  public static List<Class<?>> classes() {
    List<Class<?>> classes = new ArrayList<>(List.of(Class.class, Method.class, Constructor.class));
    classes.add(Class.forName(Object.class.getModule(), "jdk.internal.misc.Unsafe"));
    classes.add(Class.forName(Object.class.getModule(), "java.lang.invoke.DirectMethodHandle"));
    ModuleLayer.boot()
        .findModule("jdk.unsupported")
        .ifPresent(module -> classes.add(Class.forName(module, "sun.misc.Unsafe")));
    return classes;
  }

  public static void weave(ClassNode node) {
    for (MethodNode method : node.methods) {
      String name = node.name + "." + method.name;
      Integer variable = TAKING_CLASS.get(name);
      if (variable != null) {
        method.instructions.insert(tell(Code.listOf(new VarInsnNode(ALOAD, variable))));
      } else if (name.equals("java/lang/reflect/Method.invoke")
          || name.equals("java/lang/reflect/Constructor.newInstanceWithCaller")) {
        FieldInsnNode declarer =
            new FieldInsnNode(GETFIELD, node.name, "clazz", "Ljava/lang/Class;");
        method.instructions.insert(tell(Code.listOf(new VarInsnNode(ALOAD, 0), declarer)));
      }
      for (AbstractInsnNode instruction : method.instructions.toArray()) {
        if (instruction instanceof MethodInsnNode call && call.name.equals("forName0")) {
          loadFirst(method, call);
        } else if (instruction instanceof MethodInsnNode call
            && call.name.equals("allocateInstance")) {
          method.instructions.insertBefore(call, tell(Code.listOf(new InsnNode(DUP))));
        }
      }
    }
  }

  /** The call's second argument says whether to initialise the class. */
  private static void loadFirst(MethodNode method, MethodInsnNode call) {
    List<Temporary> arguments =
        Stream.of(Type.getArgumentTypes(call.desc))
            .map(type -> Temporary.in(method, type))
            .toList();
    InsnList before = new InsnList();
    InsnList loading = new InsnList();
    for (int i = 0; i < arguments.size(); i++) {
      before.insert(arguments.get(i).store());
      loading.add(i == 1 ? new InsnNode(ICONST_0) : arguments.get(i).load());
    }
    loading.add(call.clone(Map.of()));
    LabelNode told = new LabelNode();
    before.add(Code.listOf(arguments.get(1).load(), new JumpInsnNode(IFEQ, told)));
    before.add(tell(loading));
    before.add(told);
    arguments.forEach(argument -> before.add(argument.load()));
    method.instructions.insertBefore(call, before);
  }

  private static InsnList tell(InsnList pushesClass) {
    pushesClass.add(
        Code.listOf(Bridge.REFLECTING.load(), new InsnNode(SWAP), Bridge.REFLECTING.call()));
    return pushesClass;
  }
}
