package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.H_INVOKESTATIC;
import static org.objectweb.asm.Opcodes.H_NEWINVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.NEW;

import io.oneheap.runtime.collections.CollectionHooks;
import io.oneheap.runtime.collections.Substitute;
import io.oneheap.runtime.coordination.CoordinationCatalog;
import java.lang.invoke.LambdaMetafactory;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Makes a method create collections that can be shared: by {@code new}, by a constructor reference
 * or by a collector. Each substitute extends the JDK's class, so no type in the method changes.
 */
final class CollectionWeaver {
  static final String HOOKS = Type.getInternalName(CollectionHooks.class);

  private static final Set<String> HOOKED =
      Arrays.stream(CollectionHooks.class.getDeclaredMethods())
          .map(hook -> hook.getName() + Type.getMethodDescriptor(hook))
          .collect(Collectors.toSet());

  private CollectionWeaver() {}

  static void weave(MethodNode method) {
    // Compilers nest each `new` with its constructor call. A call with no `new` is a super(...).
    Deque<TypeInsnNode> unconstructed = new ArrayDeque<>();
    for (AbstractInsnNode step : method.instructions) {
      if (step instanceof TypeInsnNode creation && step.getOpcode() == NEW) {
        unconstructed.push(creation);
      } else if (step instanceof MethodInsnNode call) {
        if (step.getOpcode() == INVOKESPECIAL && call.name.equals("<init>")) {
          weaveConstruction(unconstructed, call);
        } else if (step.getOpcode() == INVOKESTATIC && isHooked(call.owner, call.name, call.desc)) {
          call.owner = HOOKS;
        }
      } else if (step instanceof InvokeDynamicInsnNode lambda && isPlainLambda(lambda)) {
        lambda.bsmArgs[1] = substitute((Handle) lambda.bsmArgs[1]);
      }
    }
    KeySetWeaver.weave(method);
  }

  private static void weaveConstruction(Deque<TypeInsnNode> unconstructed, MethodInsnNode call) {
    TypeInsnNode creation = unconstructed.peek();
    if (creation != null && creation.desc.equals(call.owner)) {
      unconstructed.pop();
      String shell = shellFor(call.owner);
      if (shell != null) {
        creation.desc = shell;
        call.owner = shell;
      }
    }
  }

  private static Handle substitute(Handle target) {
    String owner = null;
    if (target.getTag() == H_NEWINVOKESPECIAL) {
      owner = shellFor(target.getOwner());
    } else if (target.getTag() == H_INVOKESTATIC
        && isHooked(target.getOwner(), target.getName(), target.getDesc())) {
      owner = HOOKS;
    }
    return owner == null
        ? target
        : new Handle(target.getTag(), owner, target.getName(), target.getDesc(), false);
  }

  private static @Nullable String shellFor(String owner) {
    String substitute = CoordinationCatalog.substituteFor(owner);
    return substitute != null ? substitute : Substitute.shellFor(owner);
  }

  private static boolean isHooked(String owner, String name, String descriptor) {
    return owner.startsWith("java/util/") && HOOKED.contains(name + descriptor);
  }

  /** A serializable lambda is left alone, since its class would not know the new target again. */
  static boolean isPlainLambda(InvokeDynamicInsnNode call) {
    return call.bsm.getOwner().equals(Type.getInternalName(LambdaMetafactory.class))
        && (call.bsm.getName().equals("metafactory")
            || ((Integer) call.bsmArgs[3] & LambdaMetafactory.FLAG_SERIALIZABLE) == 0);
  }
}
