package io.oneheap.chaos.check;

import static java.util.stream.Collectors.groupingBy;

import io.oneheap.chaos.history.Call;
import io.oneheap.chaos.history.Clock;
import io.oneheap.chaos.history.History;
import io.oneheap.chaos.history.Kind;
import io.oneheap.chaos.history.Sighting;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Explains each read of the cache by a put that may have been its key's last. A hit needs that put
 * to be young enough, and a miss needs it to be old enough.
 */
record CacheCheck(History history, Verdicts verdicts) {
  private static final long LIFE_MICROS = TimeUnit.MICROSECONDS.convert(Kind.CACHE_LIFE);

  /** The cache goes by the date, and the record by the monotonic clock. */
  private static final long SLACK_MICROS = 10_000;

  void run() {
    Map<Integer, List<Call>> puts =
        calls(Kind.CACHE_PUT)
            .filter(put -> !put.isDenied())
            .collect(groupingBy(put -> put.targets().get(0)));
    calls(Kind.CACHE_GET)
        .filter(Call::returned)
        .forEach(get -> check(get, puts.getOrDefault(get.seen().get(0).target(), List.of())));
  }

  private Stream<Call> calls(Kind kind) {
    return history.calls().stream().filter(call -> call.kind() == kind);
  }

  private void check(Call get, List<Call> puts) {
    Sighting seen = get.seen().get(0);
    long from = get.span().fromMicros();
    long until = get.span().untilMicros();
    long lastSure =
        puts.stream()
            .filter(put -> put.acknowledgedMicros() < from)
            .mapToLong(put -> put.span().fromMicros())
            .max()
            .orElse(Long.MIN_VALUE);
    Stream<Call> mayBeLast =
        puts.stream()
            .filter(
                put -> put.span().fromMicros() <= until && put.acknowledgedMicros() >= lastSure);
    if (seen.writer() == Call.NOBODY) {
      verdicts.expect(
          Promise.CACHED,
          lastSure == Long.MIN_VALUE
              || mayBeLast.anyMatch(
                  put -> until - put.span().fromMicros() >= LIFE_MICROS - SLACK_MICROS),
          () -> get + " missed an entry that was alive");
    } else {
      verdicts.expect(
          Promise.CACHED,
          mayBeLast.anyMatch(put -> put.id() == seen.writer() && mayBeAlive(put, from)),
          () -> get + " found an entry that had expired, had been replaced or was never saved");
    }
  }

  private static boolean mayBeAlive(Call put, long micros) {
    long ended = put.span().untilMicros();
    return ended == Clock.NEVER || micros - ended <= LIFE_MICROS + SLACK_MICROS;
  }
}
