package io.oneheap.chaos.history;

import com.google.gson.Gson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * What a new node found after the load had stopped.
 *
 * @param ledgers by number, the ids of the calls that appended to each, in order
 * @param balances by ledger, for those that have one
 * @param entries by key, the id of the call whose put is still there
 * @param queue the ids of the parcels that are still in the queue
 * @param count what the increments under the wrong lock came to
 * @param chores what became of the executor's tasks
 */
public record FinalHeap(
    List<List<Long>> ledgers,
    Map<Integer, Long> balances,
    Map<Integer, Long> entries,
    List<Long> queue,
    long count,
    Chores chores) {
  private static final String FILE = "final-heap.json";

  public static FinalHeap read(Path directory) throws IOException {
    return new Gson().fromJson(Files.readString(directory.resolve(FILE)), FinalHeap.class);
  }

  public void write(Path directory) throws IOException {
    Files.writeString(directory.resolve(FILE), new Gson().toJson(this));
  }
}
