package io.oneheap.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import javax.tools.ToolProvider;
import org.eclipse.jdt.core.compiler.batch.BatchCompiler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A twin, with the code that takes its outputs, does what the section does in place. */
class OutliningTest {
  private static final String NAME = "org.generated.Sections";
  private static final int METHODS = 150;
  private static final int CALLS = 12;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"javac", "ecj"})
  void generatedSections(String compiler) throws Exception {
    long seed = Long.getLong("seed", 1);
    Path source = directory.resolve("Sections.java");
    Files.writeString(source, SectionGenerator.classOf(seed, METHODS));
    compile(compiler, source);
    URL[] path = {directory.toUri().toURL()};
    try (URLClassLoader plain = new URLClassLoader(path, getClass().getClassLoader())) {
      List<String> expected = outcomesOf(plain.loadClass(NAME));
      int before = LocalOffers.taken;
      List<String> actual = outcomesOf(offering(plain, "org.generated").loadClass(NAME));
      for (int i = 0; i < expected.size(); i++) {
        assertThat(actual.get(i)).as("seed %d", seed).isEqualTo(expected.get(i));
      }
      assertThat(LocalOffers.taken - before).isGreaterThan(METHODS * CALLS / 2);
    }
  }

  @Test
  void aSectionThatKotlinCompiled() throws Exception {
    ClassLoader loader = offering(getClass().getClassLoader(), "kotlin");
    Class<?> function = loader.loadClass("kotlin.jvm.functions.Function0");
    Method getValue = loader.loadClass("kotlin.Lazy").getMethod("getValue");
    int before = LocalOffers.taken;
    for (int i = 0; i < 3; i++) {
      AtomicInteger calls = new AtomicInteger();
      Object initializer =
          Proxy.newProxyInstance(
              loader, new Class<?>[] {function}, (p, m, a) -> "call " + calls.incrementAndGet());
      Method maker = loader.loadClass("kotlin.LazyKt").getMethod("lazy", function);
      maker.setAccessible(true);
      Object lazy = maker.invoke(null, initializer);
      assertThat(List.of(getValue.invoke(lazy), getValue.invoke(lazy))).containsOnly("call 1");
    }
    assertThat(LocalOffers.taken - before).isEqualTo(2);
  }

  private void compile(String compiler, Path source) {
    String[] arguments = {"-nowarn", "-source", "17", "-d", directory + "", source + ""};
    PrintWriter errors = new PrintWriter(System.err, true, StandardCharsets.UTF_8);
    assertThat(
            compiler.equals("ecj")
                ? BatchCompiler.compile(arguments, errors, errors, null)
                : ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments) == 0)
        .isTrue();
  }

  private static ClassLoader offering(ClassLoader parent, String packageName) {
    return new WeavingLoader(parent, packageName, packageName, UnaryOperator.identity()) {
      @Override
      byte[] wovenClassFile(String name) throws ClassNotFoundException {
        return LocalOffers.redirect(super.wovenClassFile(name));
      }
    };
  }

  private static List<String> outcomesOf(Class<?> type) throws Exception {
    Object instance = type.getConstructor().newInstance();
    List<String> outcomes = new ArrayList<>();
    for (int i = 0; i < METHODS * CALLS; i++) {
      Method method = type.getMethod("m" + i % METHODS, long.class, int.class);
      Object outcome;
      try {
        outcome = method.invoke(instance, 7L * i, i / METHODS);
      } catch (InvocationTargetException e) {
        outcome = e.getCause();
      }
      outcomes.add(method.getName() + ": " + outcome + ", " + type.getField("log").get(instance));
    }
    return outcomes;
  }
}
