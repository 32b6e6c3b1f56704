package io.oneheap.agent.packaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.OutOfLine;
import java.io.InputStream;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.ClassReader;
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
    Class<?> loaded =
        new ClassLoader(null) {
          @Override
          protected Class<?> findClass(String wanted) {
            return defineClass(wanted, padded, 0, padded.length);
          }
        }.loadClass(name);
    IntUnaryOperator sample = (IntUnaryOperator) loaded.getConstructor().newInstance();
    assertThat(sample.applyAsInt(5)).isEqualTo(new Sample().applyAsInt(5));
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
