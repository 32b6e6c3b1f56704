package io.oneheap.agent;

import io.oneheap.node.object.Handle;
import io.oneheap.runtime.shipping.Locals;
import io.oneheap.runtime.shipping.Offers;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Map;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.SimpleRemapper;

/** Stands in for {@link Offers}. It takes two offers in three, and runs the twin right here. */
public final class LocalOffers {
  private static final Handle ANY = Handle.create(1, 0);

  static int offered;
  static int taken;
  private static Object monitor;

  private LocalOffers() {}

  /** Has a woven class call this one. */
  static byte[] redirect(byte[] classFile) {
    ClassWriter writer = new ClassWriter(0);
    Map<String, String> names =
        Map.of(Type.getInternalName(Offers.class), Type.getInternalName(LocalOffers.class));
    new ClassReader(classFile)
        .accept(new ClassRemapper(writer, new SimpleRemapper(Opcodes.ASM9, names)), 0);
    return writer.toByteArray();
  }

  public static Handle forMonitor(Object locked, Class<?> owner, String twin) {
    monitor = locked;
    return Thread.holdsLock(locked) ? null : ANY;
  }

  public static Handle forLock(Object lock, Class<?> owner, String twin) {
    monitor = new Object();
    return ANY;
  }

  public static Locals offer(Handle lock, Class<?> owner, String twin, Locals inputs)
      throws Throwable {
    if (++offered % 3 == 0) {
      return null;
    }
    taken++;
    MethodHandle body =
        MethodHandles.privateLookupIn(owner, MethodHandles.lookup())
            .findStatic(owner, twin, MethodType.methodType(Locals.class, Locals.class));
    synchronized (monitor) {
      return (Locals) body.invokeExact(inputs);
    }
  }
}
