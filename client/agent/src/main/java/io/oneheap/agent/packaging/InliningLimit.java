package io.oneheap.agent.packaging;

import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.F_FULL;
import static org.objectweb.asm.Opcodes.NOP;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collections;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.commons.CodeSizeEvaluator;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Keeps the JVM's optimising compiler from copying the node's larger methods into their callers.
 * All of a request's path is hot, so it would compile each of them dozens of times, and a node
 * would run slowly for its first minute.
 *
 * <p>An agent cannot set the compiler's options. But the compiler inlines no method above a certain
 * length, so each of these gets code at its end that is never reached.
 */
public final class InliningLimit {
  /** HotSpot's {@code MaxInlineSize}, up to which it inlines a method even if it is not hot. */
  private static final int SMALL_BYTES = 35;

  /** Just above HotSpot's {@code FreqInlineSize}. */
  private static final int PADDED_BYTES = 326;

  /** It leaves out what woven code calls to read a field, or to use an unshared object. */
  private static final Pattern LIMITED =
      Pattern.compile(
          "io/oneheap/(protocol/|transport/|shaded/dsi/"
              + "|node/(?!state/|strand/|link/(Lease|Timeline)|threads/StackRoom)"
              + "|node/state/(Batch|Dependencies|Edit|Lock\\.|Overlays|WireLeaf)"
              + "|runtime/collections/buckets/"
              + "|runtime/shipping/(Answer|Body|Parcel|Serving|Site|Surroundings)"
              + ").*class");

  private InliningLimit() {}

  /** Rewrites the jar that its argument names. */
  public static void main(String[] arguments) throws IOException {
    Path jar = Path.of(arguments[0]);
    Path next = jar.resolveSibling(jar.getFileName() + ".next");
    try (ZipFile in = new ZipFile(jar.toFile());
        OutputStream file = Files.newOutputStream(next);
        ZipOutputStream out = new ZipOutputStream(new BufferedOutputStream(file))) {
      for (ZipEntry entry : Collections.list(in.entries())) {
        byte[] bytes = in.getInputStream(entry).readAllBytes();
        out.putNextEntry(new ZipEntry(entry));
        out.write(LIMITED.matcher(entry.getName()).matches() ? pad(bytes) : bytes);
      }
    }
    Files.move(next, jar, StandardCopyOption.REPLACE_EXISTING);
  }

  static byte[] pad(byte[] classFile) {
    ClassNode node = new ClassNode();
    new ClassReader(classFile).accept(node, 0);
    node.methods.forEach(InliningLimit::pad);
    ClassWriter writer = new ClassWriter(0);
    node.accept(writer);
    return writer.toByteArray();
  }

  private static void pad(MethodNode method) {
    CodeSizeEvaluator size = new CodeSizeEvaluator(null);
    method.instructions.accept(size);
    int bytes = size.getMinSize();
    // An object stays off the heap only if its constructor is inlined.
    if (bytes > SMALL_BYTES && bytes < PADDED_BYTES && !method.name.startsWith("<")) {
      method.visitFrame(F_FULL, 0, new Object[0], 1, new Object[] {"java/lang/Throwable"});
      for (; bytes < PADDED_BYTES; bytes++) {
        method.visitInsn(NOP);
      }
      method.visitInsn(ATHROW);
      method.maxStack = Math.max(1, method.maxStack);
    }
  }
}
