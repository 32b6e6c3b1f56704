package io.oneheap.unwoven;

import static org.objectweb.asm.Opcodes.ANEWARRAY;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.NEWARRAY;

import java.io.IOException;
import java.io.InputStream;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import java.util.HashSet;
import java.util.Set;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** An agent that has each allocation in the node and the runtime fail once. */
public final class Allocations implements ClassFileTransformer {
  private static final String RUNTIME = "io/oneheap/runtime/";

  /** What an error leaves behind in this code depends on the kind of step. */
  private static final String PER_STEP = "io/oneheap/(runtime/|node/api/|node/object/Edit).*";

  /** Methods of the JDK that may allocate. */
  private static final Set<String> GROWING =
      Set.of("add", "addAll", "put", "computeIfAbsent", "copyOf", "iterator", "stream", "toList");

  private static final Set<String> FAILED = new HashSet<>();
  private static volatile Thread victim;

  public static void premain(String options, Instrumentation instrumentation) throws IOException {
    try (InputStream sample = Allocations.class.getResourceAsStream("Allocations.class")) {
      instrument(sample.readAllBytes()); // Loads what the transformer needs.
    }
    instrumentation.addTransformer(new Allocations());
  }

  /** Lets each allocation in {@link #PER_STEP} fail once more. */
  public static void forget() {
    FAILED.removeIf(site -> site.matches(PER_STEP));
  }

  /** The next allocation by this thread that has never failed will throw. */
  public static void arm() {
    victim = Thread.currentThread();
  }

  /** Returns whether an allocation has failed since {@link #arm}. */
  public static boolean disarm() {
    boolean failed = victim == null;
    victim = null;
    return failed;
  }

  public static void allocate(String site) {
    if (Thread.currentThread().equals(victim) && FAILED.add(site)) {
      victim.setName(victim.getName().split(" ", 2)[0] + " after " + site); // For a thread dump.
      victim = null;
      throw new OutOfMemoryError("injected");
    }
  }

  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> redefined, ProtectionDomain domain, byte[] file) {
    return name.startsWith("io/oneheap/node/") || name.startsWith(RUNTIME)
        ? instrument(file)
        : null;
  }

  private static byte[] instrument(byte[] file) {
    ClassNode type = new ClassNode();
    new ClassReader(file).accept(type, 0);
    int sites = 0;
    for (MethodNode method : type.methods) {
      for (AbstractInsnNode instruction : method.instructions.toArray()) {
        if (allocates(instruction) && !method.name.equals("<clinit>")) {
          InsnList call = new InsnList();
          call.add(new LdcInsnNode(type.name + "#" + sites++));
          call.add(
              new MethodInsnNode(
                  INVOKESTATIC,
                  Type.getInternalName(Allocations.class),
                  "allocate",
                  "(Ljava/lang/String;)V"));
          // A frame names a new object by the place of its instruction, so that stays first.
          if (instruction.getOpcode() == NEW) {
            method.instructions.insert(instruction, call);
          } else {
            method.instructions.insertBefore(instruction, call);
          }
        }
      }
    }
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    type.accept(writer);
    return writer.toByteArray();
  }

  private static boolean allocates(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      return call.owner.startsWith("java/util/") && GROWING.contains(call.name);
    } else if (instruction instanceof InvokeDynamicInsnNode lambda) {
      return !lambda.desc.startsWith("()");
    }
    return Set.of(NEW, NEWARRAY, ANEWARRAY).contains(instruction.getOpcode());
  }
}
