package io.oneheap.runtime.boot;

import io.oneheap.node.engine.conflicts.Names;
import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Ids;
import io.oneheap.runtime.fields.FieldAccess;
import io.oneheap.runtime.fields.Layout;
import io.oneheap.runtime.sharing.Identities;

/** Names slots and locks as the program knows them. It runs none of the program's code. */
final class HeapNames implements Names {
  @Override
  public String ofSlot(Handle object, int slot) {
    Layout layout = FieldAccess.findLayout(object.type());
    int[] slots = layout == null ? new int[0] : layout.slots();
    for (int number = 0; layout != null && number < slots.length; number++) {
      if (slots[number] == slot) {
        return layout.label(number);
      }
    }
    return "the contents of " + describe(object);
  }

  @Override
  public String ofLock(Handle lock) {
    if (lock.instance() instanceof String name) {
      return "the lock named \"" + name + "\"";
    }
    if (Ids.isGuard(lock.id())) {
      return "the lock of an atomic or a volatile field";
    }
    return Ids.isBucket(lock.id())
        ? "the lock of a key or a name"
        : "the lock of " + describe(lock);
  }

  private static String describe(Handle object) {
    Object instance =
        object.instance() instanceof Identities.Anchor anchor
            ? anchor.instance()
            : object.instance();
    String type = instance == null ? "object" : instance.getClass().getTypeName();
    return type.replaceFirst("^io\\.oneheap\\.runtime\\..*\\.Shareable", "") + " " + object;
  }
}
