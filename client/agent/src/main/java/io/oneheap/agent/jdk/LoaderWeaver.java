package io.oneheap.agent.jdk;

import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.F_SAME1;
import static org.objectweb.asm.Opcodes.IFNULL;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.V1_6;

import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;

/**
 * Has every class loader answer with the agent's own classes, whatever it hides or has copies of,
 * so that all code can be woven. The JVM asks through {@code loadClass(String)}, so each version of
 * that method first asks an instance of this class.
 */
public final class LoaderWeaver
    implements BiFunction<Object, @Nullable String, @Nullable Class<?>> {
  public static final String METHOD = "loadClass";
  static final String DESCRIPTOR = "(Ljava/lang/String;)Ljava/lang/Class;";

  private static final String API = "io.oneheap.";

  private final ClassLoader agentLoader = LoaderWeaver.class.getClassLoader();

  /** Returns null to let the loader decide. It uses only classes that the JVM has at its start. */
  @Override
  public @Nullable Class<?> apply(Object loader, @Nullable String name) {
    Definitions.requireRoomFor(name); // A class from an archive loads without defineClass.
    if (name == null || !isNamedByWovenCode(name) || !(loader instanceof ClassLoader)) {
      return null;
    }
    for (ClassLoader each = agentLoader; each != null; each = each.getParent()) {
      if (each == loader) {
        return null;
      }
    }
    try {
      return Class.forName(name, false, agentLoader);
    } catch (ClassNotFoundException notTheAgents) {
      return null;
    }
  }

  private static boolean isNamedByWovenCode(String name) {
    return name.startsWith(API)
        && (name.indexOf('.', API.length()) < 0
            || name.startsWith("runtime.", API.length())
            || name.startsWith("node.", API.length()));
  }

  public static byte[] weave(byte[] classFile) {
    ClassReader reader = new ClassReader(classFile);
    ClassWriter writer = new ClassWriter(reader, ClassWriter.COMPUTE_MAXS);
    boolean hasFrames = reader.readUnsignedShort(6) >= V1_6;
    reader.accept(
        new ClassVisitor(ASM9, writer) {
          @Override
          public MethodVisitor visitMethod(
              int access, String name, String descriptor, String signature, String[] thrown) {
            MethodVisitor method = super.visitMethod(access, name, descriptor, signature, thrown);
            boolean loads =
                name.equals(METHOD) && descriptor.equals(DESCRIPTOR) && (access & ACC_STATIC) == 0;
            return loads ? new Prologue(method, hasFrames) : method;
          }
        },
        0);
    return writer.toByteArray();
  }

  private static final class Prologue extends MethodVisitor {
    private final boolean hasFrames;

    Prologue(MethodVisitor method, boolean hasFrames) {
      super(ASM9, method);
      this.hasFrames = hasFrames;
    }

    @Override
    public void visitCode() {
      super.visitCode();
      Label unknown = new Label();
      Bridge.FIND_CLASS.load().accept(this);
      visitVarInsn(ALOAD, 0);
      visitVarInsn(ALOAD, 1);
      visitMethodInsn(
          INVOKEINTERFACE,
          "java/util/function/BiFunction",
          "apply",
          "(Ljava/lang/Object;Ljava/lang/Object;)Ljava/lang/Object;",
          true);
      visitInsn(DUP);
      visitJumpInsn(IFNULL, unknown);
      visitTypeInsn(CHECKCAST, "java/lang/Class");
      visitInsn(ARETURN);
      visitLabel(unknown);
      if (hasFrames) {
        visitFrame(F_SAME1, 0, null, 1, new Object[] {"java/lang/Object"});
      }
      visitInsn(POP);
    }
  }
}
