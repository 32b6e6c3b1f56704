package io.oneheap.chaos.check;

import io.oneheap.chaos.history.Call;
import io.oneheap.chaos.history.History;
import io.oneheap.chaos.history.Kind;

/** Checks that a watch came to show each change, though no other change followed. */
record WatchCheck(History history, Verdicts verdicts) {
  void run() {
    for (Call call : history.calls()) {
      if (call.kind() == Kind.SPOT && !call.seen().isEmpty()) {
        verdicts.expect(
            Promise.WATCHED,
            call.seen().get(0).writer() == call.seen().get(1).writer(),
            () -> call + " waited in vain for its watch to show a change");
      }
    }
  }
}
