package io.oneheap.spring.session;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one call of {@link OneHeapSessionRepository#importSessions} did with its ids.
 *
 * @param known those that had been imported before, or that a session here already had
 * @param gone those that had expired, or that the source no longer had
 * @param refused those that could not be read or stored. A later import tries them again
 * @param refusals the first thousand of those
 */
public record ImportResult(
    long imported, long known, long gone, long refused, List<Refusal> refusals) {

  /**
   * Why a session was left out.
   *
   * @param attribute null unless one attribute was the cause
   */
  public record Refusal(String id, @Nullable String attribute, String reason) {
    /** Shows half of the id, since the whole would let a log's reader use the session. */
    @Override
    public String toString() {
      return "session %s...%s: %s"
          .formatted(
              id.substring(0, id.length() / 2),
              attribute == null ? "" : ", attribute " + attribute,
              reason);
    }
  }

  @Override
  public String toString() {
    return "%d imported, %d known, %d gone, %d refused".formatted(imported, known, gone, refused);
  }
}
