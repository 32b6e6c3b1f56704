package io.oneheap.agent.library;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.V17;

import io.oneheap.agent.jdk.Bridge;
import io.oneheap.runtime.arrays.ArrayAccess;
import io.oneheap.runtime.jvm.JdkInternals;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Remapper;

/**
 * Lets woven classes on the boot class path reach the runtime, which their loader cannot see. Each
 * class of hooks gets a twin in {@code java.lang} that calls it through method handles.
 */
public final class BootHooks extends Remapper {
  private static final String RUNTIME = "io/oneheap/runtime/";
  private static final String TWIN = "java/lang/OneHeap";
  private static final Type HANDLE = Type.getType(MethodHandle.class);

  /** Guarded by the class. */
  private static final Set<String> DEFINED = new HashSet<>();

  private BootHooks() {
    super(ASM9);
  }

  public static byte[] redirect(byte[] woven) {
    ClassWriter writer = new ClassWriter(0);
    new ClassReader(woven).accept(new ClassRemapper(writer, new BootHooks()), 0);
    return writer.toByteArray();
  }

  @Override
  public String map(String name) {
    if (!name.startsWith(RUNTIME)) {
      return name;
    }
    String twin = TWIN + name.substring(name.lastIndexOf('/') + 1);
    try {
      define(twin, Class.forName(name.replace('/', '.')));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot give the boot loader " + name, e);
    }
    return twin;
  }

  private static synchronized void define(String twin, Class<?> hooks)
      throws ReflectiveOperationException {
    if (!DEFINED.add(twin)) {
      return;
    }
    // A hook may be called while a class loads, so the commonest are linked beforehand.
    ArrayAccess.store(new int[1], 0, ArrayAccess.load(new int[1], 0));
    Map<String, MethodHandle> handles = new HashMap<>();
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    writer.visit(V17, ACC_PUBLIC | ACC_FINAL, twin, null, "java/lang/Object", null);
    GeneratorAdapter initialiser = add(writer, "<clinit>", "()V");
    for (Method hook : hooks.getMethods()) {
      String descriptor = Type.getMethodDescriptor(hook);
      if (Modifier.isStatic(hook.getModifiers()) && !descriptor.contains("io/oneheap/")) {
        String field = "hook" + handles.size();
        handles.put(field, MethodHandles.publicLookup().unreflect(hook));
        writer.visitField(
            ACC_PRIVATE | ACC_STATIC | ACC_FINAL, field, HANDLE.getDescriptor(), null, null);
        Bridge.HOOKS.load().accept(initialiser);
        initialiser.push(field);
        initialiser.visitMethodInsn(
            INVOKEINTERFACE,
            "java/util/function/Function",
            "apply",
            "(Ljava/lang/Object;)Ljava/lang/Object;",
            true);
        initialiser.checkCast(HANDLE);
        initialiser.putStatic(Type.getObjectType(twin), field, HANDLE);
        GeneratorAdapter code = add(writer, hook.getName(), descriptor);
        code.getStatic(Type.getObjectType(twin), field, HANDLE);
        code.loadArgs();
        code.visitMethodInsn(
            INVOKEVIRTUAL, HANDLE.getInternalName(), "invokeExact", descriptor, false);
        code.returnValue();
        code.endMethod();
      }
    }
    initialiser.returnValue();
    initialiser.endMethod();
    Bridge.HOOKS.set((Function<String, @Nullable MethodHandle>) handles::get);
    Class.forName(JdkInternals.defineInBootLoader(writer.toByteArray()).getName());
  }

  private static GeneratorAdapter add(ClassWriter writer, String name, String descriptor) {
    int access = ACC_PUBLIC | ACC_STATIC;
    return new GeneratorAdapter(
        writer.visitMethod(access, name, descriptor, null, null), access, name, descriptor);
  }
}
