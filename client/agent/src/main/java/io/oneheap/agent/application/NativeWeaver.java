package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.ACC_NATIVE;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;

import io.oneheap.UnshareableException;
import io.oneheap.agent.classfile.Bracket;
import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Code.Temporary;
import io.oneheap.agent.classfile.Hierarchy;
import io.oneheap.agent.classfile.Outline;
import io.oneheap.agent.classfile.UnweavableException;
import io.oneheap.runtime.fields.NativeCalls;
import io.oneheap.runtime.spi.Woven;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.FieldVisitor;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Wraps a library's native methods if their callers cannot tell what crosses: those that take or
 * return an {@code Object}, or return an array. It wraps all those of a class that knows the named
 * packages, since their code may look for objects itself. One of the named packages throws unless
 * it is listed, since nothing shows what it finds. The JVM links a method that has {@link #PREFIX}
 * as if it had not. A class that uses JNA keeps its other names, which JNA binds.
 */
public final class NativeWeaver extends ClassVisitor {
  public static final String PREFIX = "oneheap$native$";

  private static final Type STRING = Type.getType(String.class);

  private final Hierarchy hierarchy;
  private final boolean wrapsAll;
  private final List<FieldInsnNode> staticReads = new ArrayList<>();
  private String owner = "";

  private NativeWeaver(ClassVisitor next, Hierarchy hierarchy, boolean wrapsAll) {
    super(ASM9, next);
    this.hierarchy = hierarchy;
    this.wrapsAll = wrapsAll;
  }

  private static boolean hidesArrays(String descriptor) {
    return descriptor.contains("Ljava/lang/Object;") || descriptor.contains(")[");
  }

  /** Returns the same array if there is nothing to wrap. {@code original} is the unwoven class. */
  public static byte[] weave(byte[] classFile, ClassReader original, Hierarchy hierarchy) {
    boolean knowsNamed = !hierarchy.isForLibrary();
    if (!Survey.hasNative(original, descriptor -> knowsNamed || hidesArrays(descriptor))) {
      return classFile;
    } else if (hierarchy.keepsMembers()) {
      // Refusing only the calls would not do: an earlier one may have left a thread running.
      throw new UnweavableException(
          "it cannot guard the native methods of %s, since that class is hidden or already loaded"
              .formatted(original.getClassName().replace('/', '.')));
    }
    ClassReader reader = new ClassReader(classFile);
    ClassWriter writer = new ClassWriter(reader, ClassWriter.COMPUTE_MAXS);
    Outline outline = hierarchy.outlineOfLoading(reader.getClassName(), classFile);
    NativeWeaver wrapper = new NativeWeaver(writer, hierarchy, knowsNamed && !usesJna(classFile));
    reader.accept(new SerializationWeaver(hierarchy, outline).keepingVersionUid(wrapper), 0);
    return writer.toByteArray();
  }

  private static boolean usesJna(byte[] classFile) {
    return new String(classFile, StandardCharsets.ISO_8859_1).contains("com/sun/jna/");
  }

  @Override
  public void visit(
      int version, int access, String name, String signature, String parent, String[] interfaces) {
    owner = name;
    super.visit(version, access, name, signature, parent, interfaces);
  }

  @Override
  public FieldVisitor visitField(
      int access, String name, String descriptor, String signature, Object value) {
    if (wrapsAll
        && (access & ACC_STATIC) != 0
        && value == null
        && Code.isReference(Type.getType(descriptor))) {
      staticReads.add(new FieldInsnNode(GETSTATIC, owner, name, descriptor));
    }
    return super.visitField(access, name, descriptor, signature, value);
  }

  @Override
  public MethodVisitor visitMethod(
      int access, String name, String descriptor, String signature, String[] thrown) {
    boolean wraps = hidesArrays(descriptor) || wrapsAll;
    if ((access & ACC_NATIVE) == 0 || !wraps) {
      return super.visitMethod(access, name, descriptor, signature, thrown);
    }
    int hidden = ACC_PRIVATE | ACC_SYNTHETIC | ACC_NATIVE | (access & ACC_STATIC);
    super.visitMethod(hidden, PREFIX + name, descriptor, null, null).visitEnd();
    MethodVisitor next =
        super.visitMethod(access & ~ACC_NATIVE, name, descriptor, signature, thrown);
    return new MethodNode(ASM9, access & ~ACC_NATIVE, name, descriptor, signature, thrown) {
      @Override
      public void visitEnd() {
        GeneratorAdapter code = new GeneratorAdapter(this, access, name, desc);
        if (wrapsAll && hierarchy.isNamed(owner) && !hierarchy.isListedAsLocal(owner, name)) {
          writeRefusal(code);
        } else {
          writeBody(code, desc);
          if (wrapsAll) {
            watchCallBacks(this);
          }
        }
        accept(next);
      }
    };
  }

  private void writeRefusal(GeneratorAdapter code) {
    code.throwException(
        Type.getType(UnshareableException.class),
        ("Cannot call the native method %1$s.%2$s: OneHeap cannot see whether it uses a shared"
                + " object's fields, which would be stale. If it uses none, list it in %3$s:"
                + " %1$s#%2$s() = local")
            .formatted(owner.replace('/', '.'), code.getName(), Woven.FIELDS_FILE));
    code.visitMaxs(0, 0);
  }

  private void watchCallBacks(MethodNode wrapper) {
    InsnList enter =
        Code.listOf(
            new LdcInsnNode(calleeNamed(wrapper.name)),
            Code.hook(NativeCalls.class, "enter", STRING, STRING));
    Function<Temporary, InsnList> leave =
        outer ->
            Code.listOf(
                outer.load(), Code.hook(NativeCalls.class, "leave", Type.VOID_TYPE, STRING));
    Bracket.weave(wrapper, STRING, enter, leave, leave);
  }

  /** Has a method of the program show what it returns, in case native code has called it. */
  static void weaveReturns(MethodNode method) {
    if (Type.getReturnType(method.desc).equals(STRING)) {
      return;
    }
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (instruction.getOpcode() == ARETURN) {
        method.instructions.insertBefore(
            instruction,
            Code.listOf(
                new InsnNode(DUP),
                Code.hook(NativeCalls.class, "returning", Type.VOID_TYPE, Code.OBJECT)));
      }
    }
  }

  private String calleeNamed(String method) {
    return owner.replace('/', '.') + "." + method;
  }

  private void writeBody(GeneratorAdapter code, String descriptor) {
    for (FieldInsnNode read : staticReads) {
      read.accept(code);
      code.push(read.name);
      code.push(calleeNamed(code.getName()));
      Code.hook(NativeCalls.class, "keptBeside", Type.VOID_TYPE, Code.OBJECT, STRING, STRING)
          .accept(code);
    }
    boolean isStatic = (code.getAccess() & ACC_STATIC) != 0;
    if (!isStatic) {
      code.loadThis();
      tell(code, "give");
    }
    Type[] parameters = code.getArgumentTypes();
    for (int i = 0; i < parameters.length; i++) {
      code.loadArg(i);
      if (Code.isReference(parameters[i])) {
        tell(code, "give");
      }
    }
    code.visitMethodInsn(
        isStatic ? INVOKESTATIC : INVOKESPECIAL, owner, PREFIX + code.getName(), descriptor, false);
    if (Code.isReference(code.getReturnType())) {
      tell(code, "taken");
    }
    code.returnValue();
    code.visitMaxs(0, (Type.getArgumentsAndReturnSizes(descriptor) >> 2));
  }

  /** Tells a hook of the value on the stack. */
  private void tell(GeneratorAdapter code, String hook) {
    code.dup();
    code.push(calleeNamed(code.getName()));
    Code.hook(NativeCalls.class, hook, Type.VOID_TYPE, Code.OBJECT, STRING).accept(code);
  }
}
