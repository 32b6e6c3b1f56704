package io.oneheap.protocol.message;

/** The messages about what a node holds, for garbage collection. */
public final class GarbageMessages {
  private GarbageMessages() {}

  /** From a node to a server. */
  public interface ToStripe {
    /** Gives a piece of a {@link ToNode#report}. The next waits for {@link ToNode#unreachable}. */
    void holds(long cycle, long[] ids, boolean more);

    /** Keeps what a node that has rejoined holds. The answer is {@link ToNode#collected}. */
    void revalidate(long[] ids);
  }

  /** From a server to a node. */
  public interface ToNode {
    /**
     * Asks for every {@linkplain io.oneheap.protocol.Ids#isMortal mortal} id that the node could
     * use at this point in the stream. It answers with {@link ToStripe#holds}.
     *
     * @param pieceIds the most ids in one answer
     * @param gainBytes what the stripe hopes to gain if nodes let go of what no root reaches
     */
    void report(long cycle, int pieceIds, long gainBytes);

    /** Answers each piece of a report with those of its ids that no root reached. It is a hint. */
    void unreachable(long[] ids);

    /** Answers {@link ToStripe#revalidate} with those of its ids that are gone. */
    void collected(long[] ids);

    /** Precedes the answer to each renewal while the store is nearly full. */
    void filled(int percent);
  }
}
