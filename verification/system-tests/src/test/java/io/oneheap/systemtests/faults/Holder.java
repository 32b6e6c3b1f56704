package io.oneheap.systemtests.faults;

import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;

/** A thread that has added 100 to a tally and stays inside its lock until told to leave. */
record Holder(TestNode node, String name, Pending<Void> section) {
  static Holder enter(TestNode node, String name) {
    Pending<Void> section =
        node.start(
            heap -> {
              Tally tally = Tally.of(heap, name);
              synchronized (tally) {
                // Not add(), whose own release would publish the change.
                for (int i = 0; i < 100; i++) {
                  tally.increments.add(tally.count++);
                }
                Cue.give(name + " entered");
                Cue.await(name + " may leave");
              }
            });
    Cue.awaitFrom(node, section, name + " entered");
    return new Holder(node, name, section);
  }

  /** Returns once the release has, and throws what that threw. */
  void leave() {
    String cue = name + " may leave";
    node.run(heap -> Cue.give(cue));
    section.get();
  }
}
