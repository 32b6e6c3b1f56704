package promises.judge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A call that may change the heap. With no answer, its outcome is unknown and it never ended. */
final class Call {
  static final long NEVER = Long.MAX_VALUE;

  final Line asked;
  final long id, node, start, after;
  final String kind;
  final List<String> keys;
  Line answer;
  long end = NEVER;

  /** Its place, from 1, in each final ledger that has it. */
  final Map<String, Integer> places = new HashMap<>(2);

  /** The calls that may be saved only if this one is. */
  final List<Call> followers = new ArrayList<>(0);

  Call(Line asked) {
    this.asked = asked;
    id = asked.number(1);
    node = asked.node();
    kind = asked.word(2);
    start = asked.number(3);
    keys = List.of(asked.word(4).split(","));
    after = asked.number(5);
  }

  String key() {
    return keys.get(0);
  }

  boolean ok() {
    return answer != null && answer.word(2).equals("ok");
  }

  boolean failed() {
    return answer != null && answer.word(2).equals("failed");
  }

  boolean claimsASave() {
    return failed() && answer.word(4).matches("(PartlySaved|LaterBatchRefused)Exception");
  }

  long acknowledged() {
    return ok() ? end : NEVER;
  }

  long result() {
    return answer.number(4);
  }

  @Override
  public String toString() {
    return asked + " => " + (answer == null ? "no answer" : String.join(" ", answer.words()));
  }
}
