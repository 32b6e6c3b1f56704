package io.oneheap.systemtests.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.File;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A class that the heap knows by an older name still has its sections shipped. */
class RenamedIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();

  private static final String BASKET = "io.oneheap.systemtests.deployed.Basket";

  /** On each node, an unshared basket. */
  private static Consumer<Boolean> blank;

  private static void use(Heap heap, boolean inPlace) {
    heap.root("basket", () -> blank).accept(inPlace);
  }

  @Test
  @SuppressWarnings("unchecked")
  void aSectionOfARenamedClassRunsOnTheHolder(@TempDir Path classes) throws Exception {
    String text =
        """
        package io.oneheap.systemtests.deployed;
        public class Basket implements java.util.function.Consumer<Boolean> {
          static final Long STEP = 1L;
          static int local;
          long items;
          public synchronized void accept(Boolean inPlace) { items += inPlace ? local : STEP; }
        }
        """;
    Path source = Files.writeString(classes.resolve("Basket.java"), text);
    String[] arguments = {"--release", "17", "-proc:none", "-d", "" + classes, "" + source};
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
    Files.writeString(
        Files.createDirectory(classes.resolve("META-INF")).resolve("oneheap-renames.properties"),
        BASKET + " = former.Cart");
    File path = classes.toFile();
    TestNode holder = cluster.node();
    TestNode caller = cluster.node();
    for (TestNode node : List.of(holder, caller)) {
      node.run(
          heap -> {
            ClassLoader loader = new URLClassLoader(new URL[] {path.toURI().toURL()});
            blank = (Consumer<Boolean>) loader.loadClass(BASKET).getConstructor().newInstance();
          });
    }

    assertThat(
            Await.within(
                Duration.ofMinutes(1),
                () -> {
                  for (int use = 0; use < 3; use++) {
                    holder.run(heap -> use(heap, true));
                  }
                  caller.run(heap -> use(heap, false));
                  return caller.call(heap -> heap.statistics().sectionsShipped() > 0);
                }))
        .isTrue();
  }
}
