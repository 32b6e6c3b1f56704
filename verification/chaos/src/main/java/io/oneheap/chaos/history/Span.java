package io.oneheap.chaos.history;

/** A stretch of a {@link Clock}'s time. */
public record Span(long fromMicros, long untilMicros) {
  public static final Span NONE = new Span(Clock.NEVER, Clock.NEVER);

  public boolean overlaps(Span other) {
    return fromMicros <= other.untilMicros && other.fromMicros <= untilMicros;
  }

  @Override
  public String toString() {
    return equals(NONE) ? "never" : fromMicros + ".." + untilMicros;
  }
}
