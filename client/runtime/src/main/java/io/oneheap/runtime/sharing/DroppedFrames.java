package io.oneheap.runtime.sharing;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.NOP;
import static org.objectweb.asm.Opcodes.V17;

import java.lang.invoke.MethodHandles;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Label;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;

/**
 * Makes the node leave if the JVM skips a {@code finally} that releases one of the runtime's locks.
 * Not for programs.
 *
 * <p>When HotSpot has no memory to turn a compiled frame back into interpreted ones, it drops that
 * frame, with all that was inlined in it, and throws in the next. So such work runs beneath a
 * method that is too long to be compiled or inlined, whose handler always runs.
 */
public final class DroppedFrames {
  private static final String HOTSPOTS_REASON = "failed reallocation of scalar replaced objects";

  /** HotSpot's {@code HugeMethodLimit}. */
  private static final int PADDING = 8000;

  private static final Frame INTERPRETED = defineFrame();

  /** Takes locks, and releases them whatever is thrown. */
  public interface Work<T extends @Nullable Object, E extends Throwable> {
    T run() throws E;
  }

  /** Runs the work, and shows {@link #passing} any {@link OutOfMemoryError}. */
  interface Frame {
    <T extends @Nullable Object, E extends Throwable> T run(Work<T, E> work) throws E;
  }

  private DroppedFrames() {}

  /** Links the handler, for which there will be no memory when it is needed. */
  @SuppressWarnings("EmptyCatch")
  public static void prepare() {
    try {
      watch(
          () -> {
            throw new OutOfMemoryError("a rehearsal");
          });
    } catch (OutOfMemoryError rehearsed) {
      // It has been through the handler.
    }
  }

  public static <T extends @Nullable Object, E extends Throwable> T watch(Work<T, E> work)
      throws E {
    return INTERPRETED.run(work);
  }

  static Error passing(OutOfMemoryError error) {
    String message = error.getMessage();
    return message != null && message.endsWith(HOTSPOTS_REASON)
        ? Shared.node().breakDown(error)
        : error;
  }

  private static Frame defineFrame() {
    Type object = Type.getType(Object.class);
    Type work = Type.getType(Work.class);
    Type shortage = Type.getType(OutOfMemoryError.class);
    String name = Type.getInternalName(DroppedFrames.class) + "Interpreted";
    String[] interfaces = {Type.getInternalName(Frame.class)};
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_FRAMES);
    writer.visit(V17, ACC_FINAL, name, null, object.getInternalName(), interfaces);

    Method constructor = Method.getMethod("void <init>()");
    GeneratorAdapter code = new GeneratorAdapter(ACC_PUBLIC, constructor, null, null, writer);
    code.loadThis();
    code.invokeConstructor(object, constructor);
    code.returnValue();
    code.endMethod();

    Method run = new Method("run", object, new Type[] {work});
    code = new GeneratorAdapter(ACC_PUBLIC, run, null, null, writer);
    Label start = code.mark();
    code.loadArg(0);
    code.invokeInterface(work, Method.getMethod("Object run()"));
    code.returnValue();
    code.catchException(start, code.mark(), shortage);
    code.invokeStatic(
        Type.getType(DroppedFrames.class),
        new Method("passing", Type.getType(Error.class), new Type[] {shortage}));
    code.throwException();
    code.mark();
    for (int i = 0; i < PADDING; i++) {
      code.visitInsn(NOP);
    }
    code.throwException();
    code.endMethod();
    try {
      Class<?> type = MethodHandles.lookup().defineClass(writer.toByteArray());
      return (Frame) type.getConstructor().newInstance();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot define " + name, e);
    }
  }
}
