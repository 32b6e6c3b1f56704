package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;

/** The program that {@code run} starts. */
public class Board {
  static class Player {
    final int id;
    volatile int score;

    Player(int id) {
      this.id = id;
      score = 10 * id;
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          check("up", 1, 1000);
          check("down", 8, -1000);
        });
  }

  /** Moves one player just before the walk reaches it. The nine others never change. */
  static void check(String name, int movedId, int newScore) {
    NavigableSet<Player> board =
        root(
            name,
            () ->
                new ConcurrentSkipListSet<>(
                    Comparator.comparingInt((Player player) -> player.score)));
    List<Player> players = new ArrayList<>();
    for (int id = 0; id < 10; id++) {
      players.add(new Player(id));
    }
    board.addAll(players);
    Player moved = players.get(movedId);
    List<Integer> met = new ArrayList<>();
    for (Player player : board) {
      if (player != moved) {
        met.add(player.id);
      }
      if (player.id == movedId - 1 && moved.score != newScore) {
        CompletableFuture.runAsync(
                () -> {
                  board.remove(moved);
                  moved.score = newScore;
                  board.add(moved);
                })
            .join();
      }
      if (met.size() > 100) {
        break;
      }
    }
    say("met " + met);
    List<Integer> others =
        players.stream().filter(each -> each != moved).map(each -> each.id).toList();
    expect("a walk meets each other player once when one moves " + name, met.equals(others));
  }
}
