package promises.judge;

import static promises.judge.Record.DATE_SLACK;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A shared cache gives a key's last write until that write's life is over, and then nothing. */
final class CacheChecks {
  private final Record record;
  private final Verdicts verdicts;
  private final Map<Long, Long> lives = new HashMap<>();

  CacheChecks(Record record, Verdicts verdicts) {
    this.record = record;
    this.verdicts = verdicts;
    record.all("life").forEach(life -> lives.put(life.number(1), life.number(2)));
  }

  void check() {
    record.all("found").forEach(this::check);
  }

  private void check(Line read) {
    long value = read.number(2), start = read.number(3), end = read.number(4);
    List<Call> writes = record.callsOn(read.word(1));
    long replacedUntil =
        writes.stream()
            .filter(write -> write.acknowledged() < start)
            .mapToLong(write -> write.start)
            .max()
            .orElse(0);
    // A node has one such thread, so its write within these times is the reading call itself.
    List<Call> mayBeLast =
        writes.stream()
            .filter(write -> !write.failed() && write.start < end)
            .filter(write -> write.acknowledged() >= replacedUntil)
            .filter(write -> write.node != read.node() || write.start < start)
            .toList();
    if (value == 0) {
      boolean gone =
          replacedUntil == 0
              || mayBeLast.stream().anyMatch(w -> end - w.start > lifeOf(w) - DATE_SLACK);
      verdicts.that("cached", gone, start, () -> read + " misses " + mayBeLast);
      verdicts.reach(
          "misses that only an expiry explains",
          replacedUntil != 0 && mayBeLast.stream().allMatch(write -> lifeOf(write) > 0));
      return;
    }
    Call put = record.calls.get(value);
    boolean last = put != null && mayBeLast.contains(put);
    verdicts.that("cached", last, start, () -> read + " is none of " + mayBeLast);
    if (last) {
      boolean alive = start - put.end < lifeOf(put) + DATE_SLACK;
      verdicts.that("expired", alive, start, () -> read + " outlives " + put);
    }
  }

  /** A removal has none. */
  private long lifeOf(Call write) {
    return lives.getOrDefault(write.id, 0L);
  }
}
