package io.oneheap.runtime.boot;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Keeps the runtime out of a strand's parts. Rules on imports cannot see {@code strand.a.b}. */
class ClosedStrandTest {
  private static final String SECTION = "io/oneheap/node/section/";
  private static final Pattern ONLY_METHODS = Pattern.compile(SECTION + "(Strand|ReadView)");
  private static final Pattern CLOSED =
      Pattern.compile(SECTION + "(Section|Holds?|Seal|Stall|Drafts|Reads|Writes)");

  @Test
  void theRuntimeCallsOnlyAStrandsMethods() throws IOException {
    List<String> reaches = new ArrayList<>();
    List<Path> classes;
    try (Stream<Path> files = Files.walk(Path.of("target/classes"))) {
      classes = files.filter(file -> file.toString().endsWith(".class")).toList();
    }
    for (Path file : classes) {
      ClassNode type = new ClassNode();
      new ClassReader(Files.readAllBytes(file)).accept(type, 0);
      for (MethodNode method : type.methods) {
        for (AbstractInsnNode instruction : method.instructions) {
          if (reachesIn(instruction)) {
            reaches.add(type.name + "." + method.name);
          }
        }
      }
    }

    assertThat(classes).isNotEmpty();
    assertThat(reaches).as("These should use a method of Strand, locks() or work()").isEmpty();
  }

  private static boolean reachesIn(AbstractInsnNode instruction) {
    if (instruction instanceof FieldInsnNode field) {
      return ONLY_METHODS.matcher(field.owner).matches() || CLOSED.matcher(field.owner).matches();
    }
    return instruction instanceof MethodInsnNode call && CLOSED.matcher(call.owner).matches();
  }
}
