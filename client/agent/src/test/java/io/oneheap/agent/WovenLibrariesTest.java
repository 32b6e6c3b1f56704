package io.oneheap.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.agent.library.WovenLibraries;
import io.oneheap.runtime.jvm.Packages;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;

class WovenLibrariesTest {
  private static final ClassLoader LOADER = WovenLibrariesTest.class.getClassLoader();

  /** It passes arrays to the methods of other classes, which could be native. */
  private static final String CALLER = "com/google/common/io/ByteSource$ByteArrayByteSource";

  private static byte[] weave(WovenLibraries libraries, ClassLoader loader, byte[] classFile) {
    return new Weaver(
            Packages.fromAgentOptions("packages=org.elsewhere"),
            libraries,
            new OtherAgents(List.of()))
        .weave(loader, CALLER, classFile);
  }

  private static byte[] classFile() throws IOException {
    try (InputStream in = LOADER.getResourceAsStream(CALLER + ".class")) {
      return in.readAllBytes();
    }
  }

  private static byte[] saved() throws IOException {
    WovenLibraries first = new WovenLibraries();
    weave(first, LOADER, classFile());
    return first.encode();
  }

  private static int missesOf(byte[] saved, ClassLoader loader, byte[] classFile)
      throws IOException {
    WovenLibraries next = new WovenLibraries();
    next.decode(saved);
    assertThat(weave(next, loader, classFile))
        .isNotNull()
        .isEqualTo(weave(new WovenLibraries(), loader, classFile));
    return next.misses();
  }

  @Test
  void anUnchangedClassIsNotWovenAgain() throws IOException {
    assertThat(missesOf(saved(), LOADER, classFile())).isZero();
  }

  @Test
  void aChangedClassIs() throws IOException {
    ClassWriter stripped = new ClassWriter(0);
    new ClassReader(classFile()).accept(stripped, ClassReader.SKIP_DEBUG);
    assertThat(missesOf(saved(), LOADER, stripped.toByteArray())).isOne();
  }

  @Test
  void soIsOneWhoseCalleesHaveChanged() throws IOException {
    assertThat(missesOf(saved(), ClassLoader.getPlatformClassLoader(), classFile())).isOne();
  }

  @Test
  void aDamagedFileIsIgnored() throws IOException {
    byte[] saved = saved();
    assertThat(missesOf(Arrays.copyOf(saved, 3), LOADER, classFile())).isOne();
    saved[saved.length / 2]++;
    assertThat(missesOf(saved, LOADER, classFile())).isOne();
  }
}
