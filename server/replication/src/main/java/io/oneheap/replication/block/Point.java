package io.oneheap.replication.block;

/**
 * A place between two blocks, with the view of the block before it. A view has one active, so two
 * logs that share a point are the same up to it. Of two logs, the one with the greater end is the
 * more advanced.
 */
public record Point(long view, long position) implements Comparable<Point> {
  public static final Point ORIGIN = new Point(0, 0);

  @Override
  public int compareTo(Point other) {
    return view != other.view
        ? Long.compare(view, other.view)
        : Long.compare(position, other.position);
  }
}
