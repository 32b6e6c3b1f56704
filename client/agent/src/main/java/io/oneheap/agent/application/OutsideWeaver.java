package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.POP;

import io.oneheap.agent.classfile.Code;
import io.oneheap.runtime.monitors.NamedMonitors;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Tells {@link NamedMonitors} of the calls that may reach another node's data where the thread's
 * own reads do not show it: in a database, in a file, or on another thread.
 */
public final class OutsideWeaver {
  private static final Set<String> STATEMENTS =
      Set.of("createStatement", "prepareStatement", "prepareCall");

  private static final Set<String> FILES =
      Set.of("java/io/RandomAccessFile", "java/nio/file/Files");

  /** The methods of {@code File} that only work on its name. */
  private static final Pattern ONLY_NAME = Pattern.compile("<init>|(get|to)[A-Z].*");

  /** A stream that is open already is this node's own. */
  private static final Set<String> OPENED =
      Set.of(
          "java/io/FileInputStream",
          "java/io/FileOutputStream",
          "java/io/FileReader",
          "java/io/FileWriter",
          "java/nio/channels/FileChannel");

  private static final Set<String> AWAITED_TASKS =
      Set.of("parallel", "parallelStream", "fork", "invokeAll", "invokeAny");

  private static final Set<String> FUTURES = Set.of("submit", "supplyAsync", "runAsync");

  private OutsideWeaver() {}

  /** A library's files are its own, as a log is, so only its statements count. */
  static boolean hooksInLibrary(MethodInsnNode call) {
    return call.owner.equals("java/sql/Connection") && STATEMENTS.contains(call.name);
  }

  private static boolean usesFile(MethodInsnNode call) {
    return FILES.contains(call.owner)
        || (call.owner.equals("java/io/File") && !ONLY_NAME.matcher(call.name).matches())
        || (OPENED.contains(call.owner)
            && (call.name.equals("<init>") || call.name.equals("open")));
  }

  /** A task whose future is dropped is no part of the block. */
  private static boolean handsOver(MethodInsnNode call) {
    return call.owner.startsWith("java/util/")
        && (AWAITED_TASKS.contains(call.name)
            || (FUTURES.contains(call.name) && call.getNext().getOpcode() != POP));
  }

  public static void weave(MethodNode method, boolean isProgramsOwn) {
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (instruction instanceof MethodInsnNode call
          && (hooksInLibrary(call) || (isProgramsOwn && (usesFile(call) || handsOver(call))))) {
        method.instructions.insertBefore(
            call, Code.hook(NamedMonitors.class, "reachingOut", Type.VOID_TYPE));
      }
    }
  }
}
