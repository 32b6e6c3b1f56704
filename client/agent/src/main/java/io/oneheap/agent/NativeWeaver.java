package io.oneheap.agent;

import static org.objectweb.asm.Opcodes.ACC_NATIVE;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Hierarchy;
import io.oneheap.agent.classfile.Outline;
import io.oneheap.runtime.arrays.ArrayCalls;
import io.oneheap.runtime.fields.NativeCalls;
import java.nio.charset.StandardCharsets;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;

/**
 * Wraps the native methods whose callers cannot tell what crosses: those that take or return an
 * {@code Object}, or return an array, and the instance methods of the named packages, which may be
 * called through an interface. The JVM links a method that has {@link #PREFIX} as if it had not.
 * Other native methods keep their names, since JNA binds them by name.
 */
final class NativeWeaver extends ClassVisitor {
  static final String PREFIX = "oneheap$native$";

  private static final Type STRING = Type.getType(String.class);

  private final boolean wrapsInstanceMethods;
  private String owner = "";

  private NativeWeaver(ClassVisitor next, boolean wrapsInstanceMethods) {
    super(ASM9, next);
    this.wrapsInstanceMethods = wrapsInstanceMethods;
  }

  private static boolean hidesArrays(String descriptor) {
    return descriptor.contains("Ljava/lang/Object;") || descriptor.contains(")[");
  }

  /** Returns the same array if there is nothing to wrap. {@code original} is the unwoven class. */
  static byte[] weave(byte[] classFile, ClassReader original, Hierarchy hierarchy) {
    boolean isNamed = hierarchy.isNamed(original.getClassName());
    if (!Survey.hasNative(original, descriptor -> isNamed || hidesArrays(descriptor))) {
      return classFile;
    }
    boolean usesJna = new String(classFile, StandardCharsets.ISO_8859_1).contains("com/sun/jna/");
    ClassReader reader = new ClassReader(classFile);
    ClassWriter writer = new ClassWriter(reader, ClassWriter.COMPUTE_MAXS);
    Outline outline = hierarchy.outlineOfLoading(reader.getClassName(), classFile);
    NativeWeaver wrapper = new NativeWeaver(writer, isNamed && !usesJna);
    reader.accept(new SerializationWeaver(hierarchy, outline).keepingVersionUid(wrapper), 0);
    return writer.toByteArray();
  }

  @Override
  public void visit(
      int version, int access, String name, String signature, String parent, String[] interfaces) {
    owner = name;
    super.visit(version, access, name, signature, parent, interfaces);
  }

  @Override
  public MethodVisitor visitMethod(
      int access, String name, String descriptor, String signature, String[] thrown) {
    boolean wraps = hidesArrays(descriptor) || (wrapsInstanceMethods && (access & ACC_STATIC) == 0);
    if ((access & ACC_NATIVE) == 0 || !wraps) {
      return super.visitMethod(access, name, descriptor, signature, thrown);
    }
    int hidden = ACC_PRIVATE | ACC_SYNTHETIC | ACC_NATIVE | (access & ACC_STATIC);
    super.visitMethod(hidden, PREFIX + name, descriptor, null, null).visitEnd();
    MethodVisitor wrapper =
        super.visitMethod(access & ~ACC_NATIVE, name, descriptor, signature, thrown);
    return new MethodVisitor(ASM9, wrapper) {
      @Override
      public void visitEnd() {
        writeBody(new GeneratorAdapter(wrapper, access, name, descriptor), descriptor);
      }
    };
  }

  private void writeBody(GeneratorAdapter code, String descriptor) {
    code.visitCode();
    boolean isStatic = (code.getAccess() & ACC_STATIC) != 0;
    if (!isStatic) {
      code.loadThis();
      tell(code, NativeCalls.class, "give");
    }
    Type[] parameters = code.getArgumentTypes();
    for (int i = 0; i < parameters.length; i++) {
      code.loadArg(i);
      if (Code.isReference(parameters[i])) {
        tell(code, NativeCalls.class, "give");
      }
    }
    code.visitMethodInsn(
        isStatic ? INVOKESTATIC : INVOKESPECIAL, owner, PREFIX + code.getName(), descriptor, false);
    if (Code.isReference(code.getReturnType())) {
      tell(code, ArrayCalls.class, "takenFromNative");
    }
    code.returnValue();
    code.endMethod();
  }

  /** Tells a hook of the value on the stack. */
  private void tell(GeneratorAdapter code, Class<?> hooks, String hook) {
    code.dup();
    code.push(owner.replace('/', '.') + "." + code.getName());
    Code.hook(hooks, hook, Type.VOID_TYPE, Code.OBJECT, STRING).accept(code);
  }
}
