package io.oneheap.agent.application;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.H_GETFIELD;
import static org.objectweb.asm.Opcodes.H_INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import io.oneheap.agent.classfile.Caching;
import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Code.Temporary;
import io.oneheap.agent.classfile.Fills;
import io.oneheap.agent.classfile.Hierarchy;
import io.oneheap.agent.classfile.Outline;
import io.oneheap.runtime.fields.ObjectCopies;
import io.oneheap.runtime.jvm.Packages;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.Method;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Sends one method's uses of shared fields through their {@link Accessors}. */
public final class FieldWeaver {
  private final MethodNode method;
  private final StackTypes stacks;
  private final Hierarchy hierarchy;
  private final FillWeaver fills;

  private FieldWeaver(MethodNode method, StackTypes stacks, Hierarchy hierarchy) {
    this.method = method;
    this.stacks = stacks;
    this.hierarchy = hierarchy;
    fills = new FillWeaver(method);
  }

  /** {@code lazyIn} is the declarer of a transient field that is worked out lazily. */
  private record SharedField(String declarer, boolean isFinal, @Nullable Outline lazyIn) {}

  static void weave(MethodNode method, StackTypes stacks, Hierarchy hierarchy) {
    FieldWeaver weaver = new FieldWeaver(method, stacks, hierarchy);
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (instruction.getOpcode() == GETFIELD || instruction.getOpcode() == PUTFIELD) {
        weaver.weaveAccess((FieldInsnNode) instruction);
      } else if (instruction instanceof InvokeDynamicInsnNode call) {
        weaver.weaveGetterHandles(call);
      }
    }
  }

  private void weaveAccess(FieldInsnNode access) {
    SharedField field =
        resolve(access.owner, access.name, access.desc, access.getOpcode() == PUTFIELD);
    if (field == null) {
      return;
    }
    if (access.getOpcode() == GETFIELD) {
      method.instructions.set(
          access, call(access, Accessors.getter(field.declarer(), access.name, access.desc)));
      return;
    }
    Type type = Type.getType(access.desc);
    if (stacks.isUnconstructedThis(access, type.getSize())) {
      return;
    }
    MethodInsnNode setter = call(access, setterFor(access, field));
    if (field.lazyIn() != null) {
      fills.weave(access, field.lazyIn());
    }
    if (field.isFinal()) {
      // A constructor may have shared its object already, so the write goes both ways.
      Temporary value = Temporary.in(method, type);
      method.instructions.insertBefore(
          access, Code.listOf(value.store(), new InsnNode(DUP), value.load()));
      method.instructions.insert(access, Code.listOf(value.load(), setter));
    } else {
      method.instructions.set(access, setter);
    }
  }

  private Method setterFor(FieldInsnNode access, SharedField field) {
    Outline lazyIn = field.lazyIn();
    if (lazyIn == null || !Fills.mayInclude(access, lazyIn)) {
      return Accessors.setter(field.declarer(), access.name, access.desc);
    }
    return Fills.include(method.instructions, access, lazyIn)
        ? Accessors.filler(field.declarer(), access.name, access.desc)
        : Accessors.firstFiller(field.declarer(), access.name, access.desc);
  }

  /** A record's equals, hashCode and toString are built from handles to its fields. */
  private void weaveGetterHandles(InvokeDynamicInsnNode call) {
    for (int i = 0; i < call.bsmArgs.length; i++) {
      if (call.bsmArgs[i] instanceof Handle handle && handle.getTag() == H_GETFIELD) {
        SharedField field = resolve(handle.getOwner(), handle.getName(), handle.getDesc(), false);
        if (field != null) {
          Method getter = Accessors.getter(field.declarer(), handle.getName(), handle.getDesc());
          call.bsmArgs[i] =
              new Handle(
                  H_INVOKESTATIC,
                  handle.getOwner(),
                  getter.getName(),
                  getter.getDescriptor(),
                  false);
        }
      }
    }
  }

  /** {@code Object.clone} copies the handle and the dead fields. */
  public static void weaveClones(MethodNode method, Hierarchy hierarchy) {
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (instruction instanceof MethodInsnNode call
          && call.name.equals("clone")
          && call.desc.equals("()Ljava/lang/Object;")
          && call.getOpcode() != INVOKESTATIC
          && hierarchy.unwovenDeclarer(call).isPresent()) {
        method.instructions.insertBefore(call, new InsnNode(DUP));
        method.instructions.insert(
            call, Code.hook(ObjectCopies.class, "cloned", Code.OBJECT, Code.OBJECT, Code.OBJECT));
      }
    }
  }

  private @Nullable SharedField resolve(
      String owner, String name, String descriptor, boolean isWrite) {
    if (Packages.isReserved(owner)) {
      return null;
    }
    List<Outline> lineage = hierarchy.lineage(owner);
    for (Outline outline : lineage) {
      FieldNode field = outline.field(name, descriptor);
      if (field != null) {
        boolean isFinal = (field.access & ACC_FINAL) != 0;
        boolean hasAccessor =
            outline.isShared(field)
                || (isWrite
                    ? outline.hasCheckedWrites(field)
                    : outline.cachingOf(name) == Caching.UNUSED);
        Outline lazyIn = outline.cachingOf(name).isLazy() ? outline : null;
        return hasAccessor ? new SharedField(outline.name(), isFinal, lazyIn) : null;
      }
    }
    // A class that is yet to be generated. If this guess is wrong, the call fails to link.
    return lineage.isEmpty() && hierarchy.isNamed(owner)
        ? new SharedField(owner, false, null)
        : null;
  }

  private static MethodInsnNode call(FieldInsnNode access, Method accessor) {
    return new MethodInsnNode(
        INVOKESTATIC, access.owner, accessor.getName(), accessor.getDescriptor(), false);
  }
}
