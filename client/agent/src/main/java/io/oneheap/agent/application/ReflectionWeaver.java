package io.oneheap.agent.application;

import static io.oneheap.agent.classfile.Code.OBJECT;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.DUP2;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Type.INT_TYPE;
import static org.objectweb.asm.Type.VOID_TYPE;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Code.Temporary;
import io.oneheap.runtime.fields.Invocations;
import io.oneheap.runtime.fields.JdkMembers;
import io.oneheap.runtime.fields.Lookups;
import io.oneheap.runtime.fields.ReflectiveAccess;
import io.oneheap.runtime.sharing.ArrayMirror;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Hooks the calls that reach fields and elements by reflection, in libraries too. The calls on a
 * {@link Field} stay where they are, because the JDK checks their caller's access.
 */
public final class ReflectionWeaver {
  private static final Type FIELD = Type.getType(Field.class);
  private static final Type VAR_HANDLE = Type.getType(VarHandle.class);
  private static final String ARRAY = "java/lang/reflect/Array";
  private static final String METHOD = "java/lang/reflect/Method";
  private static final String CONSTRUCTOR = "java/lang/reflect/Constructor";
  private static final String LOOKUP = "java/lang/invoke/MethodHandles$Lookup";
  private static final String UNSAFE = "sun/misc/Unsafe";

  /** The JDK's own stand-in for {@code Method.invoke}. It takes the same from the stack. */
  private static final String METHOD_UTIL = "sun/reflect/misc/MethodUtil";

  private static final Set<String> LOOKUP_METHODS =
      Set.of(
          "findGetter",
          "findSetter",
          "findVarHandle",
          "unreflectGetter",
          "unreflectSetter",
          "unreflectVarHandle");

  private ReflectionWeaver() {}

  static boolean hooks(MethodInsnNode call) {
    return switch (call.owner) {
      case "java/lang/reflect/Field", ARRAY ->
          Invocations.FIELD_ACCESS.matcher(call.name).matches();
      case METHOD, METHOD_UTIL -> call.name.equals("invoke");
      case CONSTRUCTOR -> call.name.equals("newInstance");
      case LOOKUP -> LOOKUP_METHODS.contains(call.name) || HandleWeaver.hooks(call);
      case UNSAFE -> call.name.equals("objectFieldOffset") || usesOffset(call);
      default -> makesUpdater(call) || mayReachJdkField(call) || HandleWeaver.hooks(call);
    };
  }

  private static boolean usesOffset(MethodInsnNode call) {
    return call.owner.equals(UNSAFE) && call.desc.startsWith("(Ljava/lang/Object;J");
  }

  /** Matches an access through a VarHandle whose first argument could be a substitute. */
  private static boolean mayReachJdkField(MethodInsnNode call) {
    return call.owner.equals(VAR_HANDLE.getInternalName())
        && !call.name.equals("equals")
        && (call.desc.startsWith("(Ljava/lang/Object;") || call.desc.startsWith("(Ljava/util/"));
  }

  private static boolean makesUpdater(MethodInsnNode call) {
    return call.name.equals("newUpdater") && call.owner.startsWith("java/util/concurrent/atomic/");
  }

  public static void weave(MethodNode method) {
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (instruction instanceof MethodInsnNode call && hooks(call)) {
        weave(method, call);
      }
    }
  }

  private static void weave(MethodNode method, MethodInsnNode call) {
    boolean reads = call.name.startsWith("get");
    if (call.owner.equals(FIELD.getInternalName())) {
      if (reads) {
        weaveFieldGet(method, call);
      } else {
        weaveFieldSet(method, call);
      }
    } else if (call.owner.equals(ARRAY)) {
      weaveArrayAccess(method, call, reads);
    } else if (Set.of(METHOD, METHOD_UTIL, CONSTRUCTOR).contains(call.owner)) {
      weaveInvocation(method, call);
    } else if (usesOffset(call)) {
      weaveOffsetUse(method, call);
    } else if (mayReachJdkField(call)) {
      weaveVarHandleUse(method, call);
    } else if (makesUpdater(call)) {
      weaveUpdater(method, call);
    } else if (HandleWeaver.hooks(call)) {
      HandleWeaver.weave(method, call);
    } else if (call.owner.equals(LOOKUP)) {
      Code.replaceWithHook(call, Lookups.class);
    } else {
      method.instructions.insertBefore(
          call,
          Code.listOf(
              new InsnNode(DUP), Code.hook(Lookups.class, "reachDirectly", VOID_TYPE, FIELD)));
    }
  }

  private static void weaveInvocation(MethodNode method, MethodInsnNode call) {
    Type executable = Type.getType(Executable.class);
    Temporary arguments = Temporary.in(method, Type.getType(Object[].class));
    Temporary callee = Temporary.in(method, executable);
    InsnList code =
        call.owner.equals(CONSTRUCTOR)
            ? Code.listOf(arguments.store(), new InsnNode(DUP), new InsnNode(ACONST_NULL))
            : Code.listOf(arguments.store(), new InsnNode(DUP2));
    code.add(arguments.load());
    code.add(
        Code.hook(Invocations.class, "invoking", VOID_TYPE, executable, OBJECT, arguments.type()));
    if (!call.owner.equals(CONSTRUCTOR)) {
      code.add(Code.listOf(new InsnNode(DUP2), new InsnNode(POP), callee.store()));
      method.instructions.insert(
          call,
          Code.listOf(
              callee.load(), Code.hook(Invocations.class, "invoked", OBJECT, OBJECT, executable)));
    }
    code.add(arguments.load());
    method.instructions.insertBefore(call, code);
  }

  /** The object is the first argument, and the offset the second. */
  private static void weaveOffsetUse(MethodNode method, MethodInsnNode call) {
    List<Temporary> later = laterArguments(method, call);
    boolean onlyReads = call.name.startsWith("get") && !call.name.startsWith("getAnd");
    String hook = onlyReads ? "readingOffset" : "usingOffset";
    InsnList code =
        Code.listOf(
            new InsnNode(DUP),
            later.get(0).load(),
            Code.hook(Lookups.class, hook, VOID_TYPE, OBJECT, Type.LONG_TYPE));
    insertWithout(method, call, later, code);
  }

  private static void weaveVarHandleUse(MethodNode method, MethodInsnNode call) {
    InsnList code =
        Code.listOf(
            new InsnNode(DUP2),
            Code.hook(JdkMembers.class, "accessing", VOID_TYPE, VAR_HANDLE, OBJECT));
    insertWithout(method, call, laterArguments(method, call), code);
  }

  private static List<Temporary> laterArguments(MethodNode method, MethodInsnNode call) {
    return Stream.of(Type.getArgumentTypes(call.desc))
        .skip(1)
        .map(type -> Temporary.in(method, type))
        .toList();
  }

  /** Has code run just before a call, while its last arguments are off the stack. */
  private static void insertWithout(
      MethodNode method, MethodInsnNode call, List<Temporary> later, InsnList code) {
    for (Temporary argument : later) {
      code.insert(argument.store());
      code.add(argument.load());
    }
    method.instructions.insertBefore(call, code);
  }

  /** The class is the first argument and the field's name the last, with at most one between. */
  private static void weaveUpdater(MethodNode method, MethodInsnNode call) {
    Type[] types = Type.getArgumentTypes(call.desc);
    Temporary name = Temporary.in(method, types[types.length - 1]);
    method.instructions.insertBefore(call, name.store());
    method.instructions.insertBefore(
        call,
        types.length == 2
            ? Code.listOf(new InsnNode(DUP))
            : Code.listOf(new InsnNode(DUP2), new InsnNode(POP)));
    method.instructions.insertBefore(
        call,
        Code.listOf(
            name.load(),
            Code.hook(Lookups.class, "updating", VOID_TYPE, types[0], name.type()),
            name.load()));
  }

  private static void weaveFieldGet(MethodNode method, MethodInsnNode call) {
    Type result = Type.getReturnType(call.desc);
    method.instructions.insertBefore(call, new InsnNode(DUP2));
    method.instructions.insert(
        call, Code.hook(ReflectiveAccess.class, "got", result, FIELD, OBJECT, result));
  }

  /** Lets the JDK check and convert the value by setting it on a scratch object. */
  private static void weaveFieldSet(MethodNode method, MethodInsnNode call) {
    ChangeWeaver.weaveReflectiveWrite(method, call);
    Temporary value = Temporary.in(method, Type.getArgumentTypes(call.desc)[1]);
    Temporary target = Temporary.in(method, OBJECT);
    Temporary scratch = Temporary.in(method, OBJECT);
    method.instructions.insertBefore(
        call,
        Code.listOf(
            value.store(),
            target.store(),
            new InsnNode(DUP),
            new InsnNode(DUP),
            target.load(),
            Code.hook(ReflectiveAccess.class, "scratchFor", OBJECT, FIELD, OBJECT),
            new InsnNode(DUP),
            scratch.store(),
            value.load()));
    method.instructions.insert(
        call,
        Code.listOf(
            target.load(),
            scratch.load(),
            Code.hook(ReflectiveAccess.class, "store", VOID_TYPE, FIELD, OBJECT, OBJECT)));
  }

  private static void weaveArrayAccess(MethodNode method, MethodInsnNode call, boolean reads) {
    Temporary index = Temporary.in(method, INT_TYPE);
    if (reads) {
      method.instructions.insertBefore(
          call,
          Code.listOf(
              index.store(),
              Code.hook(ArrayMirror.class, "readable", OBJECT, OBJECT),
              index.load()));
      return;
    }
    ChangeWeaver.weaveReflectiveWrite(method, call);
    // The JDK checks and converts the value by setting it in a scratch array.
    Temporary value = Temporary.in(method, Type.getArgumentTypes(call.desc)[2]);
    Temporary array = Temporary.in(method, OBJECT);
    Temporary scratch = Temporary.in(method, OBJECT);
    method.instructions.insertBefore(
        call,
        Code.listOf(
            value.store(),
            index.store(),
            new InsnNode(DUP),
            array.store(),
            index.load(),
            Code.hook(ReflectiveAccess.class, "scratchFor", OBJECT, OBJECT, INT_TYPE),
            new InsnNode(DUP),
            scratch.store(),
            array.load(),
            scratch.load(),
            index.load(),
            Code.hook(ReflectiveAccess.class, "indexIn", INT_TYPE, OBJECT, OBJECT, INT_TYPE),
            value.load()));
    method.instructions.insert(
        call,
        Code.listOf(
            array.load(),
            scratch.load(),
            index.load(),
            Code.hook(ReflectiveAccess.class, "store", VOID_TYPE, OBJECT, OBJECT, INT_TYPE)));
  }
}
