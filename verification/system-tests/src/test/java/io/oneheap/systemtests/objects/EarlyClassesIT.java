package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.UnshareableException;
import io.oneheap.cluster.NodeSpec;
import io.oneheap.systemtests.harness.Program;
import io.oneheap.systemtests.harness.Program.Outcome;
import io.oneheap.unwoven.BootLibrary;
import io.oneheap.unwoven.EarlyNative;
import io.oneheap.unwoven.EarlyWorker;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Classes that the agent does not meet in the usual way, and calls from before a rewriting. */
class EarlyClassesIT extends TwoNodes {
  @TempDir static Path directory;

  @Test
  void classesThatAnEarlierAgentLoadedAreWovenButNotShared() throws IOException {
    Root<Box> root = share(() -> new Box(new int[] {40}));
    root.on(
        CLUSTER.node(agent(EarlierAgent.class)),
        box -> {
          EarlierAgent agent = new EarlierAgent();
          agent.increment(box);
          assertThat(agent.count).isEqualTo(1);
          assertThatThrownBy(() -> box.set(agent))
              .isInstanceOf(UnshareableException.class)
              .hasMessageContainingAll("EarlierAgent", "before the others");
        });
    root.locked(alice, box -> assertThat(box.value).isEqualTo(42));
  }

  private static String agent(Class<?> premain) throws IOException {
    Path jar = directory.resolve(premain.getSimpleName() + ".jar");
    try (FileSystem zip = FileSystems.newFileSystem(jar, Map.of("create", true))) {
      Files.write(
          Files.createDirectories(zip.getPath("META-INF")).resolve("MANIFEST.MF"),
          List.of("Premain-Class: " + premain.getName()));
    }
    return "-javaagent:" + jar;
  }

  /** An agent whose native method has no line in the list. */
  public static final class Unlisted {
    public static void premain(String options) {}

    static native int poll();
  }

  /** One whose native method has. */
  public static final class Listed {
    public static void premain(String options) {}

    static native int poll();
  }

  @ParameterizedTest
  @ValueSource(classes = {Unlisted.class, Listed.class, EarlyNative.class})
  void aNativeMethodThatAnEarlierAgentLoadedStopsTheStart(Class<?> earlier) throws IOException {
    assertThat(refusalAfter(earlier))
        .contains("native methods of " + earlier.getName(), "before the others");
  }

  private static String refusalAfter(Class<?> earlier) throws IOException {
    Outcome outcome = startWith(agent(earlier), ownAgent());
    assertThat(outcome.exitCode()).isOne();
    return outcome.err();
  }

  private static String ownAgent() {
    return "-javaagent:" + NodeSpec.agentJar() + "=packages=" + Box.class.getPackageName();
  }

  private static Outcome startWith(String first, String second) throws IOException {
    String classPath = System.getProperty("java.class.path");
    try (Program program = Program.java(directory, "-cp", classPath, first, second, "-version")) {
      return program.finish();
    }
  }

  @Test
  void theStartWarnsOfAnAgentThatComesFirst() throws IOException {
    String other = agent(EarlierAgent.class) + "=secret";
    Outcome warned = startWith(other, ownAgent());
    assertThat(warned.exitCode()).isZero();
    assertThat(warned.err())
        .contains("OneHeap warning", "EarlierAgent.jar has started first")
        .doesNotContain("secret");
    assertThat(startWith(ownAgent(), other).err()).contains("version").doesNotContain("OneHeap");
  }

  /** Only the hook of a tracer runs there. */
  static final class OnReaper {}

  @Test
  void aThreadThatWaitsForChildProcessesCanLoadAClass() {
    CLUSTER
        .node("--add-opens=java.base/java.lang=ALL-UNNAMED")
        .run(
            heap -> {
              Field pool =
                  Class.forName("java.lang.ProcessHandleImpl")
                      .getDeclaredField("processReaperExecutor");
              pool.setAccessible(true);
              Future<Object> made = ((ExecutorService) pool.get(null)).submit(() -> new OnReaper());
              assertThat(made.get()).isInstanceOf(OnReaper.class);
            });
  }

  @Test
  void aHiddenClassWithAnUnlistedNativeMethodIsRefused() {
    alice.run(
        heap -> {
          String file = Unlisted.class.getName().replace('.', '/') + ".class";
          try (InputStream in = ClassLoader.getSystemResourceAsStream(file)) {
            byte[] classFile = in.readAllBytes();
            assertThatThrownBy(() -> MethodHandles.lookup().defineHiddenClass(classFile, true))
                .isInstanceOf(ClassFormatError.class)
                .hasMessageContaining("native methods of " + Unlisted.class.getName());
          }
        });
  }

  /** An agent that defines a hidden class. */
  public static final class Hiding {
    static Class<?> hidden;

    public static void premain(String options) throws Exception {
      try (InputStream in = Hiding.class.getResourceAsStream("EarlierAgent.class")) {
        hidden = MethodHandles.lookup().defineHiddenClass(in.readAllBytes(), true).lookupClass();
      }
    }
  }

  @Test
  void aHiddenClassThatAnEarlierAgentDefinedStopsTheStart() throws IOException {
    assertThat(refusalAfter(Hiding.class)).contains("EarlierAgent/", "before the others");
  }

  @Test
  @ExpectedToFail(
      value = "unwoven-code-loses-writes: a running call keeps its old code",
      withExceptions = AssertionError.class)
  void aCallThatAnEarlierAgentHasBegunChangesASharedArray() throws IOException {
    Root<int[]> root = share(() -> new int[] {40});
    root.on(CLUSTER.node(agent(EarlyWorker.class)), EarlyWorker::raiseFirst);
    root.locked(alice, numbers -> assertThat(numbers[0]).isEqualTo(41));
  }

  @Test
  void suchACallMayGoOnWithUnsharedArrays() throws IOException {
    CLUSTER
        .node(agent(EarlyWorker.class))
        .run(
            heap -> {
              int[] own = {40};
              EarlyWorker.raiseFirst(own);
              assertThat(own).containsExactly(41);
            });
  }

  @Test
  void aClassThatALoaderLoadsWhileItServesTheAgentIsWoven() throws Exception {
    TwoVersions.deploy(
        directory,
        bob,
        "Serving",
        """
        extends ClassLoader implements java.util.function.Consumer<int[]> {
          public static class Helper { static int served; static void raise(int[] all) { all[0]++; } }
          public static class Base { public int count; }
          public static class Plugin { int of(Base base) { return base.count; } }
          public java.net.URL getResource(String name) {
            Helper.served++;
            return Serving.class.getClassLoader().getResource(name);
          }
          public void accept(int[] all) {
            try (var in = Serving.class.getResourceAsStream("Serving$Plugin.class")) {
              byte[] file = in.readAllBytes();
              defineClass(null, file, 0, file.length);
            } catch (java.io.IOException e) { throw new java.io.UncheckedIOException(e); }
            if (Helper.served > 0) { Helper.raise(all); }
          }
        }
        """);
    Root<int[]> root = share(() -> new int[1]);
    root.locked(
        bob,
        all -> {
          Class<?> loader = TwoVersions.deployed;
          loader
              .getMethod("accept", int[].class)
              .invoke(loader.getConstructor().newInstance(), all);
        });
    root.locked(alice, all -> assertThat(all[0]).isOne());
  }

  @Test
  void aClassOnTheBootClassPathIsWoven() throws IOException {
    String file = BootLibrary.class.getName().replace('.', '/') + ".class";
    Path copy = directory.resolve("boot").resolve(file);
    Files.createDirectories(copy.getParent());
    try (InputStream in = ClassLoader.getSystemResourceAsStream(file)) {
      Files.copy(in, copy);
    }
    Root<int[]> root = share(() -> new int[] {2, 1});
    root.on(
        CLUSTER.node("-Xbootclasspath/a:" + directory.resolve("boot")),
        numbers -> {
          assertThat(BootLibrary.class.getClassLoader()).isNull();
          BootLibrary.doubleAndSort(numbers);
        });
    root.locked(alice, numbers -> assertThat(numbers.clone()).containsExactly(2, 4));
  }

  @Test
  @Tag("newer-java")
  void theFirstSharedAtomicWaitsForAVirtualThreadInTheOldCode() {
    Assumptions.assumeTrue(bob.call(heap -> Runtime.version().feature()) >= 21);
    bob.run(
        heap -> {
          StringBuffer gate = new StringBuffer();
          Runnable stall = new AtomicReference<>(gate)::toString;
          FutureTask<Object> sharing =
              new FutureTask<>(() -> heap.root("atomic", AtomicReference::new));
          synchronized (gate) {
            Thread inside =
                (Thread)
                    Thread.class
                        .getMethod("startVirtualThread", Runnable.class)
                        .invoke(null, stall);
            while (inside.getState() != Thread.State.BLOCKED) {
              Thread.sleep(1);
            }
            new Thread(sharing).start();
            assertThatThrownBy(() -> sharing.get(3, TimeUnit.SECONDS))
                .isInstanceOf(TimeoutException.class);
          }
          assertThat(sharing.get()).isInstanceOf(AtomicReference.class);
        });
  }

  @Test
  void thatWaitOutlastsAnInterrupt_andKeepsIt() {
    alice.run(
        heap -> {
          StringBuffer gate = new StringBuffer();
          Thread inside = new Thread(new AtomicReference<>(gate)::toString);
          FutureTask<Boolean> sharing =
              new FutureTask<>(
                  () -> {
                    Thread.currentThread().interrupt();
                    heap.root("interrupted", AtomicReference::new);
                    return Thread.interrupted();
                  });
          Thread sharer = new Thread(sharing);
          synchronized (gate) {
            inside.start();
            while (inside.getState() != Thread.State.BLOCKED) {
              Thread.sleep(1);
            }
            sharer.start();
            while (!sharing.isDone()
                && !List.of(sharer.getStackTrace()).toString().contains("awaitOldCalls")) {
              Thread.sleep(1);
            }
            assertThatThrownBy(() -> sharing.get(1, TimeUnit.SECONDS))
                .isInstanceOf(TimeoutException.class);
          }
          assertThat(sharing.get()).isTrue();
        });
  }
}
