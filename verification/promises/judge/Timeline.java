package promises.judge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Events with values. It tells how many came before a time, and their greatest value. */
final class Timeline {
  private final List<long[]> events = new ArrayList<>();
  private boolean sorted;

  void add(long time, long value) {
    events.add(new long[] {time, value});
    sorted = false;
  }

  int countBefore(long time) {
    if (!sorted) {
      sort();
    }
    int low = 0, high = events.size();
    while (low < high) {
      int middle = (low + high) / 2;
      if (events.get(middle)[0] < time) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  long maxBefore(long time) {
    int count = countBefore(time);
    return count == 0 ? 0 : events.get(count - 1)[1];
  }

  private void sort() {
    events.sort(Comparator.comparingLong(event -> event[0]));
    long most = 0;
    for (long[] event : events) {
      event[1] = most = Math.max(most, event[1]);
    }
    sorted = true;
  }
}
