package io.oneheap.runtime.fields;

import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.I2S;
import static org.objectweb.asm.Opcodes.IADD;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.SALOAD;

import io.oneheap.runtime.jvm.OwnCode;
import io.oneheap.runtime.spi.Woven;
import java.lang.StackWalker.StackFrame;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;

/** Tells the read in {@code sold++}, which the program never looks at, from a second test. */
final class Increments {
  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private record Site(String method, String field) {}

  private static final ClassValue<Map<Site, Boolean>> SITES =
      new ClassValue<>() {
        @Override
        protected Map<Site, Boolean> computeValue(Class<?> type) {
          return new ConcurrentHashMap<>();
        }
      };

  private Increments() {}

  /** Tells whether the method that is now writing a field only ever does so in that way. Slow. */
  static boolean isWriting(String field) {
    return STACK
        .walk(frames -> frames.filter(Increments::isProgram).findFirst())
        .filter(frame -> onlyIncrements(frame, field))
        .isPresent();
  }

  private static boolean isProgram(StackFrame frame) {
    return !frame.getClassName().startsWith("io.oneheap.runtime.")
        && !frame.getMethodName().startsWith(Woven.SETTER_PREFIX);
  }

  private static boolean onlyIncrements(StackFrame frame, String field) {
    Class<?> type = frame.getDeclaringClass();
    Site site = new Site(frame.getMethodName() + frame.getDescriptor(), field);
    return SITES.get(type).computeIfAbsent(site, same -> onlyIncrements(type, site));
  }

  private static boolean onlyIncrements(Class<?> type, Site site) {
    List<AbstractInsnNode> writes =
        OwnCode.ofOne(type)
            .methods()
            .filter(method -> site.method.equals(method.name + method.desc))
            .flatMap(OwnCode::stepsOf)
            .filter(step -> is(step, PUTFIELD, site.field))
            .toList();
    return !writes.isEmpty() && writes.stream().allMatch(write -> follows(write, site.field));
  }

  /** Tells whether only loads and arithmetic lie between a read of the field and this write. */
  private static boolean follows(AbstractInsnNode write, String field) {
    AbstractInsnNode step = write.getPrevious();
    while (step != null && !is(step, GETFIELD, field) && isLoadOrArithmetic(step.getOpcode())) {
      step = step.getPrevious();
    }
    return step != null && is(step, GETFIELD, field);
  }

  private static boolean isLoadOrArithmetic(int opcode) {
    return (opcode >= 0 && opcode <= SALOAD)
        || (opcode >= IADD && opcode <= I2S)
        || opcode == GETFIELD
        || opcode == GETSTATIC;
  }

  private static boolean is(AbstractInsnNode step, int opcode, String field) {
    return step.getOpcode() == opcode && ((FieldInsnNode) step).name.equals(field);
  }
}
