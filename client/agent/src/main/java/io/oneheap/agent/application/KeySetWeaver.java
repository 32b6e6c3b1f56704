package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.H_INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.H_INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Turns the results of {@code ConcurrentHashMap.keySet()} and {@code newKeySet()} into plain sets.
 * Their declared class, {@code KeySetView}, reads the map's private table and cannot be extended.
 *
 * <p>A method that needs that very class, say for a field, is left alone. Its set is then refused
 * when shared, and its map refuses to be both shared and viewed.
 */
final class KeySetWeaver {
  private static final String MAP = "java/util/concurrent/ConcurrentHashMap";
  private static final String VIEW = MAP + "$KeySetView";
  private static final String SET = "java/util/Set";
  private static final Set<String> ONLY_ON_VIEW = Set.of("getMap", "getMappedValue");

  private KeySetWeaver() {}

  static void weave(MethodNode method) {
    AbstractInsnNode[] steps = method.instructions.toArray();
    if (method.desc.contains(VIEW) || Arrays.stream(steps).anyMatch(KeySetWeaver::needsView)) {
      return;
    }
    for (AbstractInsnNode step : steps) {
      if (step instanceof MethodInsnNode call) {
        Handle target = replacement(call.owner, call.name, call.desc);
        if (target != null) {
          call.setOpcode(target.isInterface() ? INVOKEINTERFACE : INVOKESTATIC);
          call.owner = target.getOwner();
          call.desc = target.getDesc();
          call.itf = target.isInterface();
        }
      } else if (step instanceof InvokeDynamicInsnNode lambda) {
        Handle target = replacement(lambda);
        if (target != null) {
          lambda.bsmArgs[1] = target;
          lambda.desc = lambda.desc.replace(VIEW, SET);
        }
      } else if (step instanceof FrameNode frame) {
        retype(frame.local);
        retype(frame.stack);
      }
    }
  }

  private static boolean needsView(AbstractInsnNode step) {
    if (step instanceof MethodInsnNode call) {
      boolean replaceable =
          step.getOpcode() != INVOKESPECIAL
              && replacement(call.owner, call.name, call.desc) != null;
      return !replaceable && (call.owner + call.desc).contains(VIEW);
    } else if (step instanceof InvokeDynamicInsnNode lambda) {
      return replacement(lambda) == null
          && (lambda.desc + Arrays.toString(lambda.bsmArgs)).contains(VIEW);
    } else if (step instanceof FieldInsnNode field) {
      return field.desc.contains(VIEW);
    }
    return step instanceof TypeInsnNode type && type.desc.contains(VIEW);
  }

  private static @Nullable Handle replacement(InvokeDynamicInsnNode lambda) {
    if (!CollectionWeaver.isPlainLambda(lambda)
        || ((Type) lambda.bsmArgs[2]).getDescriptor().contains(VIEW)) {
      return null;
    }
    Handle target = (Handle) lambda.bsmArgs[1];
    return replacement(target.getOwner(), target.getName(), target.getDesc());
  }

  private static @Nullable Handle replacement(String owner, String name, String descriptor) {
    String onSet = descriptor.replace(VIEW, SET);
    if (owner.equals(MAP) && name.equals("newKeySet")) {
      return new Handle(H_INVOKESTATIC, CollectionWeaver.HOOKS, name, onSet, false);
    } else if (owner.equals(MAP) && name.equals("keySet") && descriptor.startsWith("()")) {
      return new Handle(H_INVOKEINTERFACE, "java/util/Map", name, onSet, true);
    } else if (owner.equals(VIEW) && !ONLY_ON_VIEW.contains(name)) {
      return new Handle(H_INVOKEINTERFACE, SET, name, onSet, true);
    }
    return null;
  }

  private static void retype(@Nullable List<Object> types) {
    if (types != null) {
      types.replaceAll(type -> VIEW.equals(type) ? SET : type);
    }
  }
}
