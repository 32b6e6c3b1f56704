package io.oneheap.agent.library;

import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.RETURN;
import static org.objectweb.asm.Type.VOID_TYPE;

import io.oneheap.agent.classfile.Code;
import io.oneheap.runtime.sharing.SocketFrames;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Has any container's classes for Jakarta's WebSockets call {@link SocketFrames}. That serves those
 * whose frames {@link SocketWeaver} cannot reach.
 */
public final class RemoteWeaver {
  private static final String API = "jakarta/websocket/";
  private static final Set<String> REMOTES =
      Set.of(API + "RemoteEndpoint$Basic", API + "RemoteEndpoint$Async");
  private static final Set<String> CONTAINERS =
      Set.of(API + "WebSocketContainer", API + "server/ServerContainer");
  private static final Pattern SENDS =
      Pattern.compile("send(Text|Binary|Object)|getSend(Stream|Writer)");

  private RemoteWeaver() {}

  /** Returns the same array for any other class. */
  public static byte[] weave(ClassReader original, byte[] classFile) {
    for (String type : original.getInterfaces()) {
      if (REMOTES.contains(type)) {
        return RenderingWeaver.rewrite(
            classFile, method -> (method.access & ACC_STATIC) == 0, RemoteWeaver::weaveRemote);
      } else if (CONTAINERS.contains(type)) {
        return RenderingWeaver.rewrite(
            classFile, method -> method.name.equals("connectToServer"), RemoteWeaver::weaveDial);
      }
    }
    return classFile;
  }

  private static void weaveRemote(MethodNode method) {
    if (SENDS.matcher(method.name).matches()) {
      method.instructions.insert(tell("sending", new VarInsnNode(ALOAD, 0)));
    } else if (method.name.equals("<init>")) {
      for (AbstractInsnNode step : method.instructions.toArray()) {
        if (step.getOpcode() == RETURN) {
          method.instructions.insertBefore(step, tell("madeRemote", new VarInsnNode(ALOAD, 0)));
        }
      }
    }
  }

  private static void weaveDial(MethodNode method) {
    for (AbstractInsnNode step : method.instructions.toArray()) {
      if (step.getOpcode() == ARETURN && method.desc.endsWith(")L" + API + "Session;")) {
        method.instructions.insertBefore(step, tell("dialled", new InsnNode(DUP)));
      }
    }
  }

  private static InsnList tell(String hook, AbstractInsnNode argument) {
    return Code.listOf(argument, Code.hook(SocketFrames.class, hook, VOID_TYPE, Code.OBJECT));
  }
}
