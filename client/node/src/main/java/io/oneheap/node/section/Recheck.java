package io.oneheap.node.section;

import io.oneheap.node.object.Handle;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.ArrayList;
import java.util.List;

/**
 * How far a moment has come in finding out, object by object, whether all that it has shown is
 * still so at {@code stamp}. The node's mutex guards it.
 *
 * @param unasked the ids that have yet to be looked at
 * @param asked those whose copies may be on their way
 */
public record Recheck(long stamp, LongIterator unasked, List<Handle> asked) {
  Recheck(long stamp, LongIterator unasked) {
    this(stamp, unasked, new ArrayList<>());
  }
}
