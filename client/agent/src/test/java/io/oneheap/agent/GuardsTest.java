package io.oneheap.agent;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.example.Samples;
import com.google.common.primitives.Longs;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;

/** A library that cannot be woven is guarded, and still runs for objects that are not shared. */
class GuardsTest {
  private static WeavingLoader library(
      String packageName, int parsing, Consumer<ClassNode> change) {
    return new WeavingLoader(
        packageName,
        "org.elsewhere",
        classFile -> {
          ClassNode node = new ClassNode();
          new ClassReader(classFile).accept(node, parsing);
          change.accept(node);
          ClassWriter writer = new ClassWriter(0);
          node.accept(writer);
          return writer.toByteArray();
        });
  }

  @Test
  void aClassFileWithNoFrames() throws Exception {
    WeavingLoader loader =
        library(
            "com.google.common.primitives",
            ClassReader.SKIP_FRAMES,
            node -> node.version = Opcodes.V1_5);
    long[] numbers = {1, 2, 3};
    loader
        .loadClass(Longs.class.getName())
        .getMethod("reverse", long[].class)
        .invoke(null, (Object) numbers);
    assertThat(numbers).containsExactly(3, 2, 1);
    assertThat(new String(loader.wovenClassFile(Longs.class.getName()), ISO_8859_1))
        .contains("Longs.reverse, whose class file is older");
  }

  @Test
  void aMonitorWithNoHandler() throws Exception {
    WeavingLoader loader =
        library(
            "com.example", 0, node -> node.methods.forEach(each -> each.tryCatchBlocks.clear()));
    String name = Samples.class.getName();
    assertThat(((IntSupplier) loader.loadClass(name).getConstructor().newInstance()).getAsInt())
        .isEqualTo(1);
    assertThat(new String(loader.wovenClassFile(name), ISO_8859_1))
        .contains("Samples.getAsInt, which locks");
  }
}
