package io.oneheap.chaos.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Shows an id, as the exclusive or of numbers in all the kinds of place that a watch covers. */
final class Noticeboard {
  private static final int PLACES = 4;

  private final long[] array = new long[PLACES];
  private final List<Card> cards = new ArrayList<>(List.of(new Card(0)));
  private final Map<Integer, Long> entries = new ConcurrentHashMap<>();
  private final AtomicLong atomic = new AtomicLong();
  private long field;

  private static final class Card {
    long bits;

    Card(long bits) {
      this.bits = bits;
    }
  }

  /** Asks for one change to a board. It is no part of the board, and its monitor guards both. */
  static final class Request {
    final Noticeboard board = new Noticeboard();
    boolean isOpen;
    long posted;
  }

  /** Changes just one place. */
  void flip(long bits, Random random) {
    switch (random.nextInt(6)) {
      case 0 -> field ^= bits;
      case 1 -> array[random.nextInt(PLACES)] ^= bits;
      case 2 -> cards.get(0).bits ^= bits;
      case 3 -> cards.set(0, new Card(cards.get(0).bits ^ bits));
      case 4 -> entries.merge(random.nextInt(PLACES), bits, (one, other) -> one ^ other);
      default -> atomic.set(atomic.get() ^ bits);
    }
  }

  long shown() {
    long id = field ^ cards.get(0).bits;
    for (long bits : array) {
      id ^= bits;
    }
    for (int key = 0; key < PLACES; key++) {
      id ^= entries.getOrDefault(key, 0L);
    }
    return id ^ atomic.get();
  }
}
