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
import java.util.List;
import java.util.function.Predicate;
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
 * would run slowly for its first minute. A copy for each read of a field also crowds the
 * processor's caches.
 *
 * <p>An agent cannot set the compiler's options. But the compiler inlines no method above a certain
 * length, so each of these gets code at its end that is never reached.
 */
public final class InliningLimit {
  /** HotSpot's {@code MaxInlineSize}, up to which it inlines a method even if it is not hot. */
  private static final int SMALL_BYTES = 35;

  /** Just above HotSpot's {@code FreqInlineSize}. */
  private static final int PADDED_BYTES = 326;

  /**
   * The start of a method's full name, after {@code io/oneheap/}. Nothing is here that woven code
   * calls for an unshared object, nor what {@code FieldAccess.getObject} itself should inline.
   */
  private static final List<String> LIMITED =
      List.of(
          "protocol/",
          "transport/",
          "shaded/dsi/",
          "node/(?!object/|section/|engine/link/(Lease|Timeline)|host/StackRoom)",
          "node/object/(Batch|Dependencies|Edit|Lock[.]|Overlays|WireLeaf)",
          "node/object/Slots[.](build|values|with)",
          "node/object/SlotSource[.]warm",
          "node/section/ReadView[.](source|checkedSource|enterCall)$",
          "runtime/arrays/ArrayAccess[.](bits|element)$",
          "runtime/calls/CallMoments[.]enterSharedCall",
          "runtime/collections/buckets/",
          "runtime/collections/contents/SharedElements[.]holdsShared",
          "runtime/fields/FieldAccess[.](getObject|getLong|getToIndex|load|first.*|throughNode|set)$",
          "runtime/monitors/ExplicitHolds[.]latestOutOfLine",
          "runtime/sharing/(Graph|Sharing)",
          "runtime/sharing/Additions[.]callingOutOfLine",
          "runtime/sharing/BlockExposure[.]exposeOutOfLine",
          "runtime/sharing/QuietCode[.]isAllOf",
          "runtime/sharing/Shared[.]newShell",
          "runtime/shipping/(Answer|Body|Parcel|Serving|Site|Surroundings)");

  private static final Predicate<String> IS_LIMITED =
      Pattern.compile("^io/oneheap/(" + String.join("|", LIMITED) + ")").asPredicate();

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
        out.write(mayHaveLimited(entry.getName()) ? pad(bytes, IS_LIMITED) : bytes);
      }
    }
    Files.move(next, jar, StandardCopyOption.REPLACE_EXISTING);
  }

  private static boolean mayHaveLimited(String file) {
    return file.endsWith(".class") && (!file.contains("/shaded/") || IS_LIMITED.test(file));
  }

  static byte[] pad(byte[] classFile, Predicate<String> isLimited) {
    ClassNode node = new ClassNode();
    new ClassReader(classFile).accept(node, 0);
    node.methods.stream()
        .filter(method -> isLimited.test(node.name + "." + method.name))
        .forEach(InliningLimit::pad);
    ClassWriter writer = new ClassWriter(0);
    node.accept(writer);
    return writer.toByteArray();
  }

  private static void pad(MethodNode method) {
    CodeSizeEvaluator size = new CodeSizeEvaluator(null);
    method.instructions.accept(size);
    int bytes = size.getMinSize();
    boolean isWorthACall = bytes > SMALL_BYTES || method.name.endsWith("OutOfLine");
    // An object stays off the heap only if its constructor is inlined.
    if (isWorthACall && bytes < PADDED_BYTES && !method.name.startsWith("<")) {
      method.visitFrame(F_FULL, 0, new Object[0], 1, new Object[] {"java/lang/Throwable"});
      for (; bytes < PADDED_BYTES; bytes++) {
        method.visitInsn(NOP);
      }
      method.visitInsn(ATHROW);
      method.maxStack = Math.max(1, method.maxStack);
    }
  }
}
