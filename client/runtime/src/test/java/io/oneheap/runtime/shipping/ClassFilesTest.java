package io.oneheap.runtime.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Enumeration;
import java.util.List;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two nodes get the same listing only if they would load the same code. */
class ClassFilesTest {
  @TempDir Path directory;

  private URL jar(int version, boolean withDirectories) throws IOException {
    Path file = Files.createTempFile(directory, "rules", ".jar");
    try (JarOutputStream out = new JarOutputStream(Files.newOutputStream(file))) {
      if (withDirectories) {
        out.putNextEntry(new JarEntry("shop/"));
      }
      out.putNextEntry(new JarEntry("shop/Prices.class"));
      out.write(version);
    }
    return file.toUri().toURL();
  }

  private static Map<String, Long> listing(URL... jars) throws IOException, URISyntaxException {
    try (URLClassLoader loader = new URLClassLoader(jars, null)) {
      return ClassFiles.of(loader, List.of("shop/"), List.of());
    }
  }

  @Test
  void aJarNeedsNoEntriesForItsDirectories() throws Exception {
    assertThat(listing(jar(1, false)))
        .isEqualTo(listing(jar(1, true)))
        .isNotEqualTo(listing(jar(2, false)));
  }

  @Test
  void theVersionThatComesFirstCounts() throws Exception {
    assertThat(listing(jar(1, false), jar(2, true))).isEqualTo(listing(jar(1, true)));
    assertThat(listing(jar(2, true), jar(1, true))).isEqualTo(listing(jar(2, true)));
  }

  @Test
  void aLoaderNeedNotTellOfItsJars() throws Exception {
    try (URLClassLoader inner = new URLClassLoader(new URL[] {jar(1, false)}, null)) {
      ClassLoader secretive =
          new ClassLoader(null) {
            @Override
            protected URL findResource(String name) {
              return inner.findResource(name);
            }

            @Override
            protected Enumeration<URL> findResources(String name) throws IOException {
              return inner.findResources(name);
            }
          };
      assertThat(ClassFiles.of(secretive, List.of("shop/"), List.of("shop/Prices")))
          .containsKey("shop/Prices");
    }
  }
}
