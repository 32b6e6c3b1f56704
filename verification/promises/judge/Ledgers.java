package promises.judge;

import static promises.judge.Call.NEVER;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Compares the calls that wrote to cells with the order that the final heap gives them. */
final class Ledgers {
  static final class Ledger {
    long[] ids;
    long token;

    /**
     * Of the first N writes, the latest start. Of the rest, the earliest start and acknowledgement.
     */
    long[] begun, restBegun, restAcknowledged;

    /** The counts that writes had returned, and that writes or never-stale reads had. */
    final Timeline saved = new Timeline(), seen = new Timeline();
  }

  private static final Pattern MADE_UNDER_LOAD = Pattern.compile("(booking|cart|seat)\\d+");

  final Map<String, Ledger> byKey = new HashMap<>();
  private final Record record;
  private final Verdicts verdicts;

  Ledgers(Record record, Verdicts verdicts, Holds holds) {
    this.record = record;
    this.verdicts = verdicts;
    record.all("ledger").forEach(this::load);
    List<Call> writes =
        record.calls.values().stream()
            .filter(
                call ->
                    byKey.containsKey(call.key()) || MADE_UNDER_LOAD.matcher(call.key()).matches())
            .toList();
    for (Call call : writes) {
      checkOutcome(call);
      if (call.ok()) {
        checkResults(call, holds);
      }
    }
    for (Line read : record.all("read")) {
      if (read.word(1).equals("unlocked")) {
        continue;
      }
      of(read.word(2)).seen.add(read.number(6), read.number(3));
      if (read.number(7) != 0) {
        holds.add(
            read.word(2), read, read.number(7), read.number(8), read.word(1).equals("lock"), 0);
      }
    }
    for (Call call : writes) {
      call.places.forEach(
          (key, place) ->
              verdicts.that(
                  "fresh",
                  place > of(key).seen.maxBefore(call.start),
                  "ordered before a call that had already returned",
                  call));
    }
  }

  /** A booking, a cart or a seat that the final heap lacks has an empty ledger. */
  Ledger of(String key) {
    if (!byKey.containsKey(key)) {
      load(new Line(0, new String[] {"ledger", key, "true", "0"}));
    }
    return byKey.get(key);
  }

  private void load(Line line) {
    String key = line.word(1);
    Ledger ledger = new Ledger();
    byKey.put(key, ledger);
    ledger.token = line.number(3);
    ledger.ids = line.numbersFrom(4);
    int size = ledger.ids.length;
    ledger.begun = new long[size + 1];
    ledger.restBegun = new long[size + 1];
    ledger.restAcknowledged = new long[size + 1];
    ledger.restBegun[size] = ledger.restAcknowledged[size] = NEVER;
    verdicts.that("whole", line.flag(2), 0, "the final fields disagree", key);
    for (int i = 0; i < size; i++) {
      Call call = record.calls.get(ledger.ids[i]);
      boolean once =
          call != null && call.keys.contains(key) && call.places.putIfAbsent(key, i + 1) == null;
      verdicts.that(
          "once",
          once,
          call == null ? 0 : call.start,
          "twice, or never asked for, in " + key,
          call);
      ledger.begun[i + 1] = Math.max(ledger.begun[i], call == null ? 0 : call.start);
    }
    for (int i = size - 1; i >= 0; i--) {
      Call call = record.calls.get(ledger.ids[i]);
      ledger.restBegun[i] = Math.min(ledger.restBegun[i + 1], call == null ? NEVER : call.start);
      ledger.restAcknowledged[i] =
          Math.min(ledger.restAcknowledged[i + 1], call == null ? NEVER : call.acknowledged());
    }
  }

  private void checkOutcome(Call call) {
    boolean none = call.places.isEmpty(), all = call.places.size() == call.keys.size();
    if (call.kind.equals("addition") && call.claimsASave()) {
      // The addition saves the whole block just before the release, which can still throw.
      verdicts.that("additions", all, "it claims a save, and has no effect", call);
      return;
    }
    boolean inOrder = none || call.after == 0 || !record.calls.get(call.after).places.isEmpty();
    if (call.ok()) {
      verdicts.that("saved", all, "acknowledged, and lost", call);
    }
    if (call.failed()) {
      verdicts.that("truthful", none, "failed, and took effect", call);
    }
    if (call.keys.size() > 1) {
      verdicts.that("whole", none || all, "partly saved", call);
    }
    if (call.after != 0) {
      verdicts.that("whole", inOrder, "saved without the write before it", call);
    }
    String own =
        Map.of(
                "shipped",
                "shipped",
                "delegated",
                "delegated",
                "task",
                "tasks",
                "overflow",
                "sound",
                "addition",
                "additions",
                "web",
                "web-saved")
            .get(call.kind);
    boolean right = inOrder && (call.ok() ? all : call.failed() ? none : none || all);
    if (own != null) {
      verdicts.that(own, right, "its effect does not fit its outcome", call);
    }
  }

  private void checkResults(Call call, Holds holds) {
    for (int i = 4; i < call.answer.words().length; i++) {
      String[] result = call.answer.word(i).split(":");
      String key = result[0];
      long count = Long.parseLong(result[1]),
          entered = Long.parseLong(result[2]),
          token = Long.parseLong(result[4]);
      Ledger ledger = of(key);
      verdicts.that(
          "fresh",
          call.places.getOrDefault(key, (int) count) == count,
          "its count is not its place",
          call);
      ledger.saved.add(call.end, count);
      ledger.seen.add(call.end, count);
      if (entered != 0) {
        holds.add(key, call.answer, entered, Long.parseLong(result[3]), true, token);
      }
      if (token != 0) {
        verdicts.that("fenced", token <= ledger.token, "the final token is lower", call);
      }
    }
  }
}
