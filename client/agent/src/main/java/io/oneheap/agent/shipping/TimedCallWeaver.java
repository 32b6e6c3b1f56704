package io.oneheap.agent.shipping;

import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Code.Temporary;
import io.oneheap.runtime.coordination.TimedAdditions;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Tells {@link TimedAdditions} of the limit of each timed call on a queue, a lock or the like. */
public final class TimedCallWeaver {
  private static final Pattern TIMED =
      Pattern.compile(
          "java/util/concurrent/.*\\.((poll|offer)(First|Last)?|tryAcquire|tryLock|await)"
              + "\\(.*JLjava/util/concurrent/TimeUnit;\\).*");

  private TimedCallWeaver() {}

  public static boolean hooks(MethodInsnNode call) {
    return call.getOpcode() != INVOKESTATIC
        && TIMED.matcher(call.owner + "." + call.name + call.desc).matches();
  }

  /** Comes before the {@link AdditionWeaver}, whose hook would save with no limit. */
  static void weave(MethodNode method) {
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (instruction instanceof MethodInsnNode call && hooks(call)) {
        weave(method, call);
      }
    }
  }

  private static void weave(MethodNode method, MethodInsnNode call) {
    List<Temporary> arguments =
        Arrays.stream(Type.getArgumentTypes(call.desc))
            .map(type -> Temporary.in(method, type))
            .toList();
    Temporary time = arguments.get(arguments.size() - 2);
    Temporary unit = arguments.get(arguments.size() - 1);
    InsnList before =
        Code.listOf(
            new InsnNode(DUP),
            time.load(),
            unit.load(),
            Code.hook(
                TimedAdditions.class,
                "save",
                Type.VOID_TYPE,
                Code.OBJECT,
                time.type(),
                unit.type()));
    for (Temporary argument : arguments) {
      before.insert(argument.store());
      before.add(argument.take());
    }
    method.instructions.insertBefore(call, before);
  }
}
