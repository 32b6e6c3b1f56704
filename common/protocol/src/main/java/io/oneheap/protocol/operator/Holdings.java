package io.oneheap.protocol.operator;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Partitions;
import io.oneheap.protocol.Tenures;
import io.oneheap.protocol.net.Topology;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an active tells an operator about its stripe's partitions.
 *
 * @param bytes the room that each of the 1,024 partitions takes here, or 0 if it is not owned
 * @param delay why the stripe cannot begin a move now, or empty if it can
 * @param move the last move that this active began as the source
 */
public record Holdings(
    Tenures tenures, Partitions owned, List<Long> bytes, String delay, @Nullable Move move) {

  /** A move leaves its target one part in this many of its capacity, for its own batches. */
  public static final int SPARE_SHARE = 16;

  /** How far a move has got. */
  public enum State {
    RUNNING,
    DONE,
    /** It was cut short, changed nothing, and may be ordered again. */
    CALLED_OFF,
    /** The same, but the target has no room, so a repeat would not help. */
    NO_ROOM
  }

  /**
   * One move.
   *
   * @param copiedBytes how many of {@code totalBytes} have left the source
   * @param step what it is doing or, if it was cut short, why
   */
  public record Move(
      long number,
      Partitions partitions,
      int target,
      State state,
      long copiedBytes,
      long totalBytes,
      String step) {

    /** Says how it stands, in words for an operator. */
    public String progress() {
      return (totalBytes == 0 ? 100 : 100 * copiedBytes / totalBytes) + "% copied, " + step;
    }

    private void write(Output out) {
      partitions.write(out.writeVar(number)).writeVar(target).writeChoice(state);
      out.writeVar(copiedBytes).writeVar(totalBytes).writeText(step);
    }

    private static Move read(Input in) {
      return new Move(
          in.readVar(),
          Partitions.read(in),
          in.readInt(Topology.MAX_STRIPES - 1),
          in.readChoice(State.values()),
          in.readVar(),
          in.readVar(),
          in.readText());
    }
  }

  public long bytesOf(Partitions partitions) {
    return partitions.stream().mapToLong(bytes::get).sum();
  }

  public void write(Output out) {
    Reply.writeList(owned.write(tenures.write(out)), bytes, (each, to) -> to.writeVar(each));
    out.writeText(delay).writeBoolean(move != null);
    if (move != null) {
      move.write(out);
    }
  }

  static Holdings read(Input in) {
    return new Holdings(
        Tenures.read(in),
        Partitions.read(in),
        Reply.readList(in, Input::readVar),
        in.readText(),
        in.readBoolean() ? Move.read(in) : null);
  }
}
