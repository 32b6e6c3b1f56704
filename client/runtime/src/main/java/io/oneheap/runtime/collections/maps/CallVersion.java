package io.oneheap.runtime.collections.maps;

import io.oneheap.node.object.Slots;
import io.oneheap.node.section.OwnWrites;
import io.oneheap.node.section.Strand;
import io.oneheap.runtime.collections.contents.Contents;
import java.util.function.Supplier;

/**
 * The version of a skip list that one call reads: the latest when the call began. It moves on only
 * when the call's own thread writes the list, or waits, since it must see what that has brought.
 */
final class CallVersion implements Supplier<Slots> {
  private record Reading(Slots version, OwnWrites.Since writes, int waits, boolean isDraft) {}

  private final Contents contents;
  private final Strand caller;
  private Reading last;

  CallVersion(Contents contents) {
    this.contents = contents;
    caller = contents.node().strand();
    last = read();
  }

  private Reading read() {
    return new Reading(
        contents.readGuarded(),
        caller.work().ownWrites().fromNow(),
        caller.readView().renewals(),
        caller.work().hasDraftOf(contents.handle()));
  }

  @Override
  public Slots get() {
    if (caller.equals(contents.node().strand())
        && (last.isDraft // It may have been undone.
            || last.waits != caller.readView().renewals()
            || last.writes.mayInclude(contents.handle().id()))) {
      last = read();
    }
    return last.version;
  }
}
