package io.oneheap.agent.packaging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ICONST_1;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.NOP;
import static org.objectweb.asm.Opcodes.V1_5;

import io.oneheap.protocol.OutOfLine;
import java.io.InputStream;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.commons.CodeSizeEvaluator;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

class InliningLimitTest {
  /** Has a small method, and a larger one with a loop and a handler. */
  @OutOfLine
  public static final class Sample implements IntUnaryOperator {
    @Override
    public int applyAsInt(int count) {
      int sum = 0;
      for (int i = 0; i < count; i++) {
        try {
          sum += small(i) * 1000 + count * 100;
        } catch (ArithmeticException e) {
          sum += count * 7 + 3;
        }
      }
      return sum;
    }

    static int small(int divisor) {
      return 12 / divisor;
    }
  }

  @Test
  void onlyTheLargerMethodsGrowAndTheyStillWork() throws Exception {
    String name = Sample.class.getName();
    byte[] plain;
    try (InputStream in = Sample.class.getResourceAsStream("InliningLimitTest$Sample.class")) {
      plain = in.readAllBytes();
    }

    InliningLimit limit = new InliningLimit();
    assertThat(sizes(limit.pad(plain))).as("before it has seen the mark").isEqualTo(sizes(plain));
    limit.noteMark(plain);

    byte[] padded = limit.pad(plain);

    assertThat(sizes(padded).get("applyAsInt")).isGreaterThan(325);
    assertThat(sizes(padded).get("small")).isEqualTo(sizes(plain).get("small"));
    Class<?> loaded = load(name, padded);
    IntUnaryOperator sample = (IntUnaryOperator) loaded.getConstructor().newInstance();
    assertThat(sample.applyAsInt(5)).isEqualTo(new Sample().applyAsInt(5));
  }

  /** ASM's own classes are for Java 5, which has no stack map frames. */
  @Test
  void aBundledLibraryNeedsNoMarkAndMayBeOld() throws Exception {
    ClassWriter writer = new ClassWriter(0);
    writer.visit(V1_5, ACC_PUBLIC, "io/oneheap/shaded/Old", null, "java/lang/Object", null);
    MethodVisitor method = writer.visitMethod(ACC_PUBLIC | ACC_STATIC, "one", "()I", null, null);
    for (int i = 0; i < 100; i++) {
      method.visitInsn(NOP);
    }
    method.visitInsn(ICONST_1);
    method.visitInsn(IRETURN);
    method.visitMaxs(1, 0);

    byte[] padded = new InliningLimit().pad(writer.toByteArray());

    assertThat(sizes(padded).get("one")).isGreaterThan(325);
    assertThat(load("io.oneheap.shaded.Old", padded).getMethod("one").invoke(null)).isEqualTo(1);
  }

  private static Class<?> load(String name, byte[] classFile) throws ClassNotFoundException {
    return new ClassLoader(null) {
      @Override
      protected Class<?> findClass(String wanted) {
        return defineClass(wanted, classFile, 0, classFile.length);
      }
    }.loadClass(name);
  }

  private static Map<String, Integer> sizes(byte[] classFile) {
    ClassNode node = new ClassNode();
    new ClassReader(classFile).accept(node, 0);
    return node.methods.stream()
        .collect(Collectors.toMap(method -> method.name, InliningLimitTest::size));
  }

  private static int size(MethodNode method) {
    CodeSizeEvaluator size = new CodeSizeEvaluator(null);
    method.instructions.accept(size);
    return size.getMinSize();
  }
}
