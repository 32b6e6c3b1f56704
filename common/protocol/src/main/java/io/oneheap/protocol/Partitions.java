package io.oneheap.protocol;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A set of partitions. It is immutable. */
public final class Partitions {
  public static final Partitions NONE = where(partition -> false);
  public static final Partitions ALL = where(partition -> true);

  private static final Pattern RANGE = Pattern.compile("(\\d{1,4})(?:-(\\d{1,4}))?");

  private final BitSet members;

  private Partitions(BitSet members) {
    this.members = members;
  }

  public static Partitions where(IntPredicate test) {
    BitSet members = new BitSet(Ids.PARTITIONS);
    IntStream.range(0, Ids.PARTITIONS).filter(test).forEach(members::set);
    return new Partitions(members);
  }

  /**
   * Parses numbers and ranges, such as {@code 7,100-131}. The exception's message is fit to show.
   */
  public static Partitions parse(String text) {
    BitSet members = new BitSet(Ids.PARTITIONS);
    for (String item : text.split(",", -1)) {
      Matcher range = RANGE.matcher(item.strip());
      int first = range.matches() ? Integer.parseInt(range.group(1)) : -1;
      int last = first < 0 || range.group(2) == null ? first : Integer.parseInt(range.group(2));
      if (first < 0 || last < first || last >= Ids.PARTITIONS) {
        throw new IllegalArgumentException(
            "'%s' names no partitions. Give numbers or ranges from 0 to %s, such as 7,100-131."
                .formatted(item, Ids.PARTITIONS - 1));
      }
      members.set(first, last + 1);
    }
    return new Partitions(members);
  }

  public boolean contains(int partition) {
    return members.get(partition);
  }

  /** Returns whether an object or a lock lies in one of these. */
  public boolean hold(long id) {
    return members.get(Ids.partition(id));
  }

  public boolean isEmpty() {
    return members.isEmpty();
  }

  public int size() {
    return members.cardinality();
  }

  public IntStream stream() {
    return members.stream();
  }

  public Partitions plus(Partitions more) {
    return where(partition -> contains(partition) || more.contains(partition));
  }

  public Partitions minus(Partitions fewer) {
    return where(partition -> contains(partition) && !fewer.contains(partition));
  }

  public Output write(Output out) {
    return out.writeSized(new Input(members.toByteArray()));
  }

  public static Partitions read(Input in) {
    int bytes = in.readCount(Ids.PARTITIONS / Byte.SIZE);
    return new Partitions(BitSet.valueOf(ByteBuffer.wrap(in.array(), in.skip(bytes), bytes)));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Partitions same && members.equals(same.members);
  }

  @Override
  public int hashCode() {
    return members.hashCode();
  }

  /** Counts them, in words for an operator. */
  @Override
  public String toString() {
    return size() == 1 ? "partition " + members.nextSetBit(0) : size() + " partitions";
  }
}
