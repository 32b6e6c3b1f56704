package io.oneheap.node.section;

import io.oneheap.node.object.Handle;
import java.util.List;
import java.util.stream.Stream;

/**
 * The inner locks whose order a shipped section's log lines must follow.
 *
 * @param barred those that it left after a line. Their next holders print after it.
 * @param passed those that it took before its first line. It prints after their last holders.
 */
public record LineOrder(List<Handle> barred, List<Handle> passed) {
  public static final LineOrder NONE = new LineOrder(List.of(), List.of());

  public boolean isEmpty() {
    return barred.isEmpty() && passed.isEmpty();
  }

  public Stream<Handle> locks() {
    return Stream.concat(barred.stream(), passed.stream());
  }
}
