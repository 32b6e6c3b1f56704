package io.oneheap.node.engine.conflicts;

import io.oneheap.node.object.Edit;
import io.oneheap.node.object.Handle;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The slots over which a stripe may have refused a batch, since it does not say which. Every field
 * is named, as a program has only so many. Arrays and collections are named one by one, to a limit.
 */
final class Suspects {
  private static final int MAX_CONTENTS = 32;

  private final Names names;
  private final Set<String> fields = new LinkedHashSet<>();
  private final Set<String> contents = new LinkedHashSet<>();

  Suspects(Names names) {
    this.names = names;
  }

  /** No slots stand for a resize. */
  void add(Handle object, int[] slots) {
    String whole = names.ofSlot(object, Edit.ANY_SLOT);
    if (slots.length > 0 && !names.ofSlot(object, slots[0]).equals(whole)) {
      for (int slot : slots) {
        fields.add(names.ofSlot(object, slot));
      }
    } else if (contents.size() <= MAX_CONTENTS) {
      contents.add(contents.size() < MAX_CONTENTS ? whole : "another array or collection");
    }
  }

  boolean isEmpty() {
    return fields.isEmpty() && contents.isEmpty();
  }

  String describe() {
    return Stream.concat(fields.stream(), contents.stream()).collect(Collectors.joining(" or "));
  }
}
