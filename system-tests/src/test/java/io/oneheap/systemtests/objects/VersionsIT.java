package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.Gson;
import io.oneheap.UnshareableException;
import io.oneheap.systemtests.harness.TestNode;
import java.io.File;
import java.lang.reflect.Field;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each node loads its own version of a class, from a class loader of its own. */
class VersionsIT extends TwoNodes {
  private static final String PACKAGE = "io.oneheap.systemtests.deployed";

  /** On each node, the class that was deployed last. */
  private static Class<?> deployed;

  @TempDir Path directory;

  private void deploy(TestNode node, String name, String fields) throws Exception {
    Path classes = Files.createTempDirectory(directory, name);
    String text = "package %s; public class %s { %s }".formatted(PACKAGE, name, fields);
    Path source = Files.writeString(classes.resolve(name + ".java"), text);
    String[] arguments = {"--release", "17", "-proc:none", "-d", "" + classes, "" + source};
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
    File path = classes.toFile();
    node.run(
        heap ->
            deployed =
                new URLClassLoader(new URL[] {path.toURI().toURL()})
                    .loadClass(PACKAGE + "." + name));
  }

  private static void set(Box box, String name, Object value) throws Exception {
    Field field = deployed.getField(name);
    field.set(box.value, value);
  }

  private static void assertHolds(Box box, String json) {
    assertThat(new Gson().toJson(box.value).replace('"', '\'')).isEqualTo(json);
  }

  @Test
  void addedFieldsReadAsDefaultsAndUnknownOnesSurvive() throws Exception {
    deploy(alice, "Cart", "public String old = \"o\"; public int both = 1;");
    deploy(bob, "Cart", "public long added = 9; public int both;");
    Root<Box> root = share(Box::new);
    root.locked(alice, box -> box.value = deployed.getConstructor().newInstance());
    root.locked(
        bob,
        box -> {
          assertHolds(box, "{'added':0,'both':1}");
          set(box, "added", 5L);
          set(box, "both", 2);
        });
    root.locked(
        alice,
        box -> {
          assertHolds(box, "{'old':'o','both':2}");
          set(box, "both", 3);
        });
    root.locked(bob, box -> assertHolds(box, "{'added':5,'both':3}"));
  }

  @Test
  void aFieldWhoseTypeChangedIsNamed() throws Exception {
    deploy(alice, "Price", "public int pence;");
    deploy(bob, "Price", "public long pence;");
    Root<Box> root = share(Box::new);
    root.locked(alice, box -> box.value = deployed.getConstructor().newInstance());
    assertThatThrownBy(() -> root.on(bob, Box::get))
        .isInstanceOf(UnshareableException.class)
        .hasMessageContainingAll("Price.pence", "long on this node", "int in the heap");
  }

  @Test
  void aClassThatANodeLacksIsNamed() throws Exception {
    deploy(alice, "Newer", "");
    Root<Box> root = share(Box::new);
    root.locked(alice, box -> box.value = deployed.getConstructor().newInstance());
    assertThatThrownBy(() -> root.on(bob, Box::get))
        .hasMessageContainingAll("deployed.Newer", "class path");
  }
}
