package io.oneheap.chaos.history;

import java.util.List;
import java.util.Map;

/**
 * What became of the executor's tasks. Each has the id of the call that scheduled it.
 *
 * @param planned those that were noted in the batch that scheduled them
 * @param runs an id for each run that took effect
 * @param early those that began before their time
 * @param runsAtCancel for each that was cancelled, how many runs had taken effect by then
 */
public record Chores(
    List<Long> planned, List<Long> runs, List<Long> early, Map<Long, Integer> runsAtCancel) {
  /** Returns how many of a task's runs return. Unless that is one, it repeats and then throws. */
  public static int runsWanted(long id) {
    return id % 8 == 0 ? 0 : id % 8 == 1 ? 3 : 1;
  }
}
