package io.oneheap.stripe.backup;

import io.oneheap.stripe.commit.LostNumbers;
import io.oneheap.stripe.locks.Tokens;
import java.io.IOException;

/**
 * What the operator has said of the fencing tokens in the time that a restore or a recovery loses.
 * An earlier one on a clock that was ahead gave out high tokens, and left no trace in this data.
 *
 * @param highest the highest token that has been seen, or 0
 */
public record LostTokens(boolean areAccountedFor, long highest) {
  public static final LostTokens UNKNOWN = new LostTokens(false, 0);
  public static final LostTokens NO_CLOCK_RAN_AHEAD = new LostTokens(true, 0);

  /** Leaves room for some 90 million more views. */
  public static final long MAX_TOKEN = 570_000_000_000_000_000L;

  /**
   * Returns the highest token's era, or 0 if the calendar alone leads past it. A margin on top of
   * such a token would put the heap ahead of a later restore that goes by the calendar.
   */
  public long unexplainedEra(long calendarEra) {
    long seen = Tokens.eraOf(highest);
    return seen < LostNumbers.eraAfter(0, calendarEra, calendarEra, 0) ? 0 : seen;
  }

  /** Is called for a heap that has given out tokens. The exception's message is fit to show. */
  public void require() throws IOException {
    if (!areAccountedFor) {
      throw new IOException(
          "This heap has given out fencing tokens. They would fall if it was restored or recovered"
              + " before on a clock that was ahead, or from a backup taken on one. Add --highest-token with"
              + " the highest that an outside resource has seen, or else --no-clock-ran-ahead.");
    }
  }
}
