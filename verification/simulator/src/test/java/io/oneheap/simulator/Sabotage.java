package io.oneheap.simulator;

import io.oneheap.simulator.trace.Promise;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.platform.commons.support.ReflectionSupport;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Loads a second copy of the product and the simulator, in which some calls are replaced by
 * constants. So the checks can be shown to fail, and the product needs no switch for it.
 */
final class Sabotage extends ClassLoader {
  /** Within one method, every call of {@code callee} is skipped, and gives {@code result}. */
  record Cut(String className, String method, String callee, Object result) {}

  /** The result of a callee that has none. */
  static final Object NOTHING = "nothing";

  /** The result that is the callee's own argument at this place. */
  record Argument(int index) {}

  private static final String PRODUCT = "io.oneheap.";

  private final List<Cut> cuts;

  /** Throws if a cut no longer matches the product, since it would then prove nothing. */
  Sabotage(Cut... cuts) throws ClassNotFoundException {
    super(Sabotage.class.getClassLoader());
    this.cuts = List.of(cuts);
    for (Cut cut : cuts) {
      loadClass(PRODUCT + cut.className);
    }
  }

  String firstBreach(Promise promise, int seeds) throws ReflectiveOperationException {
    return firstBreach(promise, seeds, 1);
  }

  /** Runs seeds from 0 until one breaks the promise, and returns that seed's report. */
  String firstBreach(Promise promise, int seeds, int stripes) throws ReflectiveOperationException {
    Class<?> main = loadClass(SimulatorMain.class.getName());
    Method explain = main.getDeclaredMethod("explain", long.class, int.class);
    Method run =
        loadClass(RandomRun.class.getName())
            .getDeclaredMethod("run", long.class, int.class, Consumer.class);
    explain.setAccessible(true);
    run.setAccessible(true);
    List<String> others = new ArrayList<>();
    for (long seed = 0; seed < seeds; seed++) {
      try {
        run.invoke(null, seed, stripes, null);
      } catch (InvocationTargetException e) {
        if (String.valueOf(e.getCause().getMessage()).startsWith(promise.name())) {
          return (String) explain.invoke(null, seed, stripes);
        }
        others.add(e.getCause().toString());
      }
    }
    throw new AssertionError("No seed broke " + promise + ". Other failures: " + others);
  }

  /** Runs one scripted scenario, and throws what it throws. */
  void play(Class<? extends Story> stories, String scenario) throws ClassNotFoundException {
    Class<?> type = loadClass(stories.getName());
    Object story = ReflectionSupport.newInstance(type);
    for (String step : List.of("beginPlainly", scenario, "audit")) {
      ReflectionSupport.invokeMethod(ReflectionSupport.findMethod(type, step).orElseThrow(), story);
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    // SLF4J has a provider of its own for each copy of the simulator.
    if (!name.startsWith(PRODUCT) && !name.startsWith("org.slf4j.")) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    try (InputStream in = getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (in == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] bytes = in.readAllBytes();
      for (Cut cut : cuts) {
        bytes = name.equals(PRODUCT + cut.className) ? rewrite(bytes, cut) : bytes;
      }
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  private static byte[] rewrite(byte[] original, Cut cut) {
    ClassNode type = new ClassNode();
    new ClassReader(original).accept(type, 0);
    int calls = 0;
    for (MethodNode method : type.methods) {
      for (AbstractInsnNode instruction : method.instructions.toArray()) {
        if (method.name.equals(cut.method)
            && instruction instanceof MethodInsnNode call
            && call.name.equals(cut.callee)) {
          method.instructions.insertBefore(call, standIn(call, cut.result, method.maxLocals));
          method.instructions.remove(call);
          calls++;
        }
      }
    }
    if (calls == 0) {
      throw new IllegalStateException("The product has changed, and no longer has " + cut);
    }
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    type.accept(writer);
    return writer.toByteArray();
  }

  private static InsnList standIn(MethodInsnNode call, Object result, int spareLocal) {
    InsnList code = new InsnList();
    Type[] arguments = Type.getArgumentTypes(call.desc);
    for (int i = arguments.length - 1; i >= 0; i--) {
      code.add(
          result.equals(new Argument(i))
              ? new VarInsnNode(arguments[i].getOpcode(Opcodes.ISTORE), spareLocal)
              : new InsnNode(arguments[i].getSize() == 2 ? Opcodes.POP2 : Opcodes.POP));
    }
    if (call.getOpcode() != Opcodes.INVOKESTATIC) {
      code.add(new InsnNode(Opcodes.POP));
    }
    if (result instanceof Argument kept) {
      code.add(new VarInsnNode(arguments[kept.index].getOpcode(Opcodes.ILOAD), spareLocal));
    } else if (result != NOTHING) {
      code.add(new LdcInsnNode(result));
    }
    return code;
  }
}
