package io.oneheap.agent.library;

import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Type.VOID_TYPE;

import io.oneheap.agent.application.SignalWeaver;
import io.oneheap.agent.classfile.Code;
import io.oneheap.runtime.sharing.FrameworkCalls;
import java.util.regex.Pattern;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Has Spring and its validator tell {@link FrameworkCalls} of each converter, validator, listener
 * and part of a login that they call. No stack shows those once they have returned.
 */
public final class CallbackWeaver {
  private static final Pattern CALLERS =
      Pattern.compile("org/(springframework|hibernate/validator)/");

  /** An interface and its method. Those that only ask what a callback is for are left out. */
  private static final Pattern CALLBACKS =
      Pattern.compile(
          "(org/springframework|jakarta/validation|java/beans)/.*"
              + "(Converter|Parser|Formatter|PropertyEditor|Validator|Listener)"
              + "\\.(convert|read|parse|setAsText|validate|isValid|on[A-Z].*)"
              + "|org/springframework/security/.*"
              + "(Provider|Manager|Services?|Handler|Strategy|Repository|Encoder|Evaluator)"
              + "\\.(?!supports).*");

  /** It calls each {@code EventListener} method by reflection, on the bean that it has just got. */
  private static final String ADAPTER =
      "org/springframework/context/event/ApplicationListenerMethodAdapter";

  /** The tag of an interface's method in a class file's constant pool. */
  private static final int INTERFACE_METHOD = 11;

  private CallbackWeaver() {}

  /** Returns the same array for any other class. */
  public static byte[] weave(ClassReader original, byte[] classFile) {
    String name = original.getClassName();
    return name.equals(ADAPTER) || (CALLERS.matcher(name).lookingAt() && namesCallback(original))
        ? RenderingWeaver.rewrite(classFile, any -> true, CallbackWeaver::weave)
        : classFile;
  }

  private static boolean namesCallback(ClassReader reader) {
    char[] buffer = new char[reader.getMaxStringLength()];
    for (int item = 1; item < reader.getItemCount(); item++) {
      int start = reader.getItem(item);
      if (start > 0 && reader.readByte(start - 1) == INTERFACE_METHOD) {
        int nameAndType = reader.getItem(reader.readUnsignedShort(start + 2));
        if (isCallback(reader.readClass(start, buffer), reader.readUTF8(nameAndType, buffer))) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean isCallback(String owner, String method) {
    return CALLBACKS.matcher(owner + "." + method).matches();
  }

  private static void weave(MethodNode method) {
    for (AbstractInsnNode step : method.instructions.toArray()) {
      if (step instanceof MethodInsnNode call) {
        if (call.getOpcode() == INVOKEINTERFACE && isCallback(call.owner, call.name)) {
          SignalWeaver.hookAround(method, call, 0, hook(), null);
        } else if (call.owner.equals(ADAPTER) && call.name.equals("getTargetBean")) {
          method.instructions.insert(call, Code.listOf(new InsnNode(DUP), hook()));
        }
      }
    }
  }

  private static MethodInsnNode hook() {
    return Code.hook(FrameworkCalls.class, "calling", VOID_TYPE, Code.OBJECT);
  }
}
