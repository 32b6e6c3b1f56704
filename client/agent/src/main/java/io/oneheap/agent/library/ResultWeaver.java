package io.oneheap.agent.library;

import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Type.VOID_TYPE;

import io.oneheap.agent.classfile.Code;
import io.oneheap.runtime.sharing.DeferredResults;
import java.util.Set;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.VarInsnNode;

/** Has Spring's {@code DeferredResult} begin two of its methods with hooks of the same names. */
public final class ResultWeaver {
  private static final String RESULT =
      "org/springframework/web/context/request/async/DeferredResult";
  private static final Set<String> METHODS = Set.of("setResultInternal", "setResultHandler");

  private ResultWeaver() {}

  /** Returns the same array for any other class. */
  public static byte[] weave(ClassReader original, byte[] classFile) {
    return !original.getClassName().equals(RESULT)
        ? classFile
        : RenderingWeaver.rewrite(
            classFile,
            method -> METHODS.contains(method.name),
            method ->
                method.instructions.insert(
                    Code.listOf(
                        new VarInsnNode(ALOAD, 0),
                        Code.hook(DeferredResults.class, method.name, VOID_TYPE, Code.OBJECT))));
  }
}
