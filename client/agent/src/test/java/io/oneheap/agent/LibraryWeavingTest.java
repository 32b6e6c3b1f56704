package io.oneheap.agent;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ObjectStreamClass;
import java.io.Serializable;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Real libraries hold more shapes of bytecode than anyone would think to write. */
class LibraryWeavingTest {
  @ParameterizedTest
  @CsvSource({
    "com.google.common, com.google.common.collect.ImmutableList",
    "com.google.gson, com.google.gson.Gson",
    "io.netty.buffer, io.netty.buffer.ByteBuf",
    "kotlin, kotlin.Lazy",
    "org.eclipse.jdt.internal.compiler, org.eclipse.jdt.internal.compiler.Compiler",
    "org.assertj.core, org.assertj.core.api.Assertions"
  })
  void everyClassVerifiesAndKeepsItsSerialVersion(String packageName, Class<?> member)
      throws Exception {
    verify(new WeavingLoader(packageName), packageName, member);
    verify(WeavingLoader.withStarter(packageName), packageName, member);
    verify(
        new WeavingLoader(packageName, "org.elsewhere", UnaryOperator.identity()),
        packageName,
        member);
  }

  @Test
  void soDoesOneWhoseFramesForgetThisAfterItsLastUse() throws Exception {
    String name = "com.google.common.collect.ForwardingMapEntry";
    var loader =
        new WeavingLoader("com.google.common", "com.google.common", LibraryWeavingTest::shrink);

    assertThat(Class.forName(name, true, loader).getClassLoader()).isSameAs(loader);
  }

  /** Does to {@code standardHashCode}, which has no loop, what a shrinker does. */
  private static byte[] shrink(byte[] classFile) {
    ClassNode node = new ClassNode();
    new ClassReader(classFile).accept(node, ClassReader.EXPAND_FRAMES);
    for (MethodNode method : node.methods) {
      AbstractInsnNode step = method.instructions.getLast();
      while (method.name.equals("standardHashCode")
          && step != null
          && !(step instanceof VarInsnNode load && load.var == 0)) {
        if (step instanceof FrameNode frame) {
          frame.local.set(0, Opcodes.TOP);
        }
        step = step.getPrevious();
      }
    }
    ClassWriter writer = new ClassWriter(0);
    node.accept(writer);
    return writer.toByteArray();
  }

  private static void verify(WeavingLoader loader, String packageName, Class<?> member)
      throws Exception {
    List<String> names = classesBeside(member, packageName);
    int verified = 0;
    for (String name : names) {
      Class<?> plain;
      try {
        plain = Class.forName(name);
        plain.getDeclaredMethods();
      } catch (LinkageError needsAnOptionalDependency) {
        continue;
      }
      assertThat(new String(loader.wovenClassFile(name), ISO_8859_1).contains("cannot weave"))
          .as("a method of %s is refused", name)
          .isFalse();
      Class<?> woven = Class.forName(name, true, loader);
      if (Serializable.class.isAssignableFrom(plain) && !plain.isInterface()) {
        assertThat(ObjectStreamClass.lookup(woven).getSerialVersionUID())
            .as(name)
            .isEqualTo(ObjectStreamClass.lookup(plain).getSerialVersionUID());
      }
      verified++;
    }
    assertThat(verified).isGreaterThan(names.size() * 9 / 10);
  }

  private static List<String> classesBeside(Class<?> member, String packageName) throws Exception {
    Path path = Path.of(member.getProtectionDomain().getCodeSource().getLocation().toURI());
    try (JarFile jar = new JarFile(path.toFile())) {
      return jar.stream()
          .map(JarEntry::getName)
          .filter(entry -> entry.endsWith(".class") && !entry.contains("-"))
          .map(entry -> entry.substring(0, entry.lastIndexOf('.')).replace('/', '.'))
          .filter(name -> name.startsWith(packageName))
          .toList();
    }
  }
}
