package io.oneheap.runtime.collections.contents;

import io.oneheap.UnshareableException;
import io.oneheap.node.object.Slots;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one {@code replaceAll} has replaced, to put back if a later result cannot be shared. */
public final class Replacements {
  private final Contents contents;
  private final Map<Integer, @Nullable Object> replaced = new HashMap<>();

  public Replacements(Contents contents) {
    this.contents = contents;
  }

  /** Shares the element that is to go in a slot. */
  public @Nullable Object encode(Slots version, int slot, @Nullable Object element) {
    try {
      Object stored = contents.encode(element);
      replaced.put(slot, contents.stored(version, slot));
      return stored;
    } catch (UnshareableException e) {
      replaced.forEach(contents::set);
      throw e;
    }
  }
}
