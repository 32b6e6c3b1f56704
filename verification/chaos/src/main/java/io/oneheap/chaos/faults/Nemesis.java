package io.oneheap.chaos.faults;

import io.oneheap.chaos.history.Fault;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/** Deals scenarios from a shuffled deck, so that each is played once before any is played twice. */
public final class Nemesis {
  private final List<Scenario> scenarios;
  private final Random random;
  private final List<Scenario> deck = new ArrayList<>();

  public Nemesis(List<Scenario> scenarios, long seed) {
    this.scenarios = List.copyOf(scenarios);
    this.random = new Random(seed);
  }

  /**
   * Plays the next scenario, mends it, and lets the load run in peace for a moment. The fault is
   * reported even if the cluster does not recover from it.
   */
  public void strike(Stage stage, Consumer<Fault> report) {
    if (deck.isEmpty()) {
      deck.addAll(scenarios);
      Collections.shuffle(deck, random);
    }
    Strike strike = new Strike(stage, new Random(random.nextLong()));
    try {
      deck.remove(deck.size() - 1).play(strike);
      strike.mend();
    } finally {
      report.accept(strike.toFault());
    }
    strike.pause(100, 700);
  }
}
