package io.oneheap.runtime.collections.maps;

import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;
import io.oneheap.runtime.collections.contents.Contents;
import java.util.function.Supplier;

/**
 * The version of a skip list that one call reads: the latest when the call began. It moves on only
 * when the call's own thread writes, since an action must see what it has done.
 */
final class CallVersion implements Supplier<Slots> {
  private final Contents contents;
  private final Strand caller;
  private Slots version;
  private int saves;

  CallVersion(Contents contents) {
    this.contents = contents;
    caller = contents.node().strand();
    version = contents.readGuarded();
    saves = caller.saves();
  }

  @Override
  public Slots get() {
    if (caller.equals(contents.node().strand())
        && (caller.saves() != saves || caller.drafts.get(contents.handle()) != null)) {
      version = contents.readGuarded();
      saves = caller.saves();
    }
    return version;
  }
}
