package io.oneheap.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.example.Samples;
import io.oneheap.UnshareableException;
import io.oneheap.agent.library.WovenLibraries;
import io.oneheap.runtime.boot.Boot;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.Packages;
import java.lang.invoke.MethodHandles;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.objectweb.asm.Attribute;
import org.objectweb.asm.ByteVector;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Code that cannot be woven must never run as it was. */
class RefusalTest {
  private static Object sampleWith(Consumer<MethodNode> change) throws Exception {
    WeavingLoader loader =
        new WeavingLoader(
            "com.example",
            classFile -> {
              ClassNode node = new ClassNode();
              new ClassReader(classFile).accept(node, 0);
              node.methods.stream().filter(each -> each.name.equals("getAsInt")).forEach(change);
              ClassWriter writer = new ClassWriter(0);
              node.accept(writer);
              return writer.toByteArray();
            });
    return loader.loadClass(Samples.class.getName()).getConstructor().newInstance();
  }

  private static void assertOnlyThatMethodThrows(Object sample, String reason) {
    assertThatThrownBy(((IntSupplier) sample)::getAsInt)
        .isInstanceOf(UnshareableException.class)
        .hasMessageContainingAll("com.example.Samples.getAsInt", reason);
    assertThat(((Supplier<?>) sample).get()).isEqualTo("woven");
  }

  @Test
  void wovenCodeRunsWithNoHeap() throws Exception {
    IntSupplier sample = (IntSupplier) sampleWith(method -> {});
    assertThat(sample.getAsInt() + sample.getAsInt()).isEqualTo(3);
  }

  /** ReflectASM's accessors have such maps. */
  @ParameterizedTest
  @CsvSource({"com.example, 45", "com.example, 49", "org.elsewhere, 45"})
  void stackMapsThatTheJvmIgnoresAreNoReasonToRefuse(String named, int version) throws Exception {
    WeavingLoader loader =
        new WeavingLoader(
            "com.example",
            named,
            classFile -> {
              ClassNode node = new ClassNode();
              new ClassReader(classFile).accept(node, ClassReader.SKIP_FRAMES);
              node.version = version;
              node.methods.forEach(method -> method.visitAttribute(new UnreadableStackMap()));
              ClassWriter writer = new ClassWriter(0);
              node.accept(writer);
              return writer.toByteArray();
            });

    Object sample = loader.loadClass(Samples.class.getName()).getConstructor().newInstance();

    assertThat(((IntSupplier) sample).getAsInt()).isOne();
  }

  private static final class UnreadableStackMap extends Attribute {
    UnreadableStackMap() {
      super("StackMap");
    }

    @Override
    public boolean isCodeAttribute() {
      return true;
    }

    /** One frame, whose one variable has a type that does not exist. */
    @Override
    protected ByteVector write(ClassWriter to, byte[] code, int length, int stack, int locals) {
      return new ByteVector().putShort(1).putShort(0).putShort(1).putByte(99).putShort(0);
    }
  }

  @Test
  void aMonitorWithNoHandlerIsRefused() throws Exception {
    assertOnlyThatMethodThrows(sampleWith(method -> method.tryCatchBlocks.clear()), "monitor");
  }

  @Test
  void aMethodThatWeavingMakesTooLargeIsRefused() throws Exception {
    Object sample =
        sampleWith(
            method -> {
              for (int i = 0; i < 65_500; i++) {
                method.instructions.insert(new InsnNode(Opcodes.NOP));
              }
            });
    assertOnlyThatMethodThrows(sample, "64 KB");
  }

  @Test
  void aClassFileThatCannotBeReadDoesNotLoad() throws Exception {
    Installation installation =
        Boot.install(
            Packages.fromAgentOptions("packages=org.odd"),
            MethodHandles.lookup(),
            new Retransformer(null));
    byte[] truncated = {(byte) 0xCA, (byte) 0xFE, (byte) 0xBA, (byte) 0xBE, 0, 0, 0, 61};
    ClassLoader loader = getClass().getClassLoader();
    byte[] result =
        new Transformer(
                installation,
                null,
                new Weaver(
                    installation.packages(), new WovenLibraries(), new OtherAgents(List.of())))
            .transform(loader.getUnnamedModule(), loader, "org/odd/Cart", null, null, truncated);
    assertThat(result).isNotEmpty().containsOnly(0);
  }
}
