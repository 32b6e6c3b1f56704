package io.oneheap.node.strand;

import java.util.Map;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a section has read through its shipped and delegated calls. A later write may rest on such a
 * read, as on one of its own. The node never saw those versions, so only stamps describe them.
 */
public final class ShippedReads {
  /**
   * An object's first such read. It showed every change up to {@code stamp}, and those up to {@code
   * answered} that were made under the calls' {@code locks}.
   *
   * @param isWritten whether a call has also written the object
   */
  public record Read(long stamp, long answered, List<Long> locks, boolean isWritten) {}

  private final ReadList section;
  private @Nullable Long2ObjectMap<Read> reads;

  ShippedReads(ReadList section) {
    this.section = section;
  }

  public void add(long id, long stamp, long answered, long lock, boolean isWritten) {
    if (reads == null) {
      reads = new Long2ObjectOpenHashMap<>(8);
    }
    Read first = reads.get(id);
    if (first == null) {
      section.addUnfollowed(id);
      reads.put(id, new Read(stamp, answered, List.of(lock), isWritten));
    } else if (isWritten) {
      List<Long> locks = Stream.concat(first.locks.stream(), Stream.of(lock)).distinct().toList();
      reads.put(id, new Read(first.stamp, answered, locks, true));
    }
  }

  public @Nullable Read of(long id) {
    return reads == null ? null : reads.get(id);
  }

  public Map<Long, Read> all() {
    return reads == null ? Map.of() : reads;
  }

  void clear() {
    reads = null;
  }
}
