package io.oneheap.agent;

import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;

import io.oneheap.agent.classfile.Reach;
import io.oneheap.agent.jdk.Bridge;
import io.oneheap.agent.jdk.Definitions;
import java.util.function.Function;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;

/**
 * The JVM shows no hidden class to a transformer. So the JDK's one method that defines them first
 * passes the class file through an instance of this class.
 */
final class HiddenClasses implements Function<Object[], Object> {
  private static final String DESCRIPTOR =
      "(Ljava/lang/ClassLoader;Ljava/lang/Class;Ljava/lang/String;[BLjava/security/ProtectionDomain;ZILjava/lang/Object;)Ljava/lang/Class;";
  private static final int HOST = 1;
  private static final int CLASS_FILE = 3;
  private static final int FLAGS = 6;
  private static final int HIDDEN_FLAG = 2;

  private final Transformer transformer;

  HiddenClasses(Transformer transformer) {
    this.transformer = transformer;
  }

  /** Lambdas and method handles are made through here, so nothing before the test may use one. */
  @Override
  public Object apply(Object[] arguments) {
    Class<?> host = (Class<?>) arguments[HOST];
    byte[] classFile = (byte[]) arguments[CLASS_FILE];
    Definitions.requireRoomFor(host.getName());
    return ((Integer) arguments[FLAGS] & HIDDEN_FLAG) == 0
            || Reach.isNeverWoven(host.getName().replace('.', '/'))
        ? classFile
        : transformer.transformHidden(host, classFile);
  }

  static byte[] weaveDefiner(byte[] classFile) {
    ClassReader reader = new ClassReader(classFile);
    ClassWriter writer = new ClassWriter(reader, ClassWriter.COMPUTE_MAXS);
    reader.accept(
        new ClassVisitor(ASM9, writer) {
          @Override
          public MethodVisitor visitMethod(
              int access, String name, String descriptor, String signature, String[] thrown) {
            MethodVisitor method = super.visitMethod(access, name, descriptor, signature, thrown);
            return descriptor.equals(DESCRIPTOR) ? new Prologue(method, access, name) : method;
          }
        },
        ClassReader.EXPAND_FRAMES);
    return writer.toByteArray();
  }

  private static final class Prologue extends GeneratorAdapter {
    Prologue(MethodVisitor method, int access, String name) {
      super(ASM9, method, access, name, DESCRIPTOR);
    }

    @Override
    public void visitCode() {
      super.visitCode();
      Bridge.WEAVE_HIDDEN.load().accept(this);
      loadArgArray();
      visitMethodInsn(
          INVOKEINTERFACE,
          "java/util/function/Function",
          "apply",
          "(Ljava/lang/Object;)Ljava/lang/Object;",
          true);
      checkCast(Type.getType(byte[].class));
      storeArg(CLASS_FILE);
    }
  }
}
