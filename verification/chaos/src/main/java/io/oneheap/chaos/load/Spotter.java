package io.oneheap.chaos.load;

import io.oneheap.Heap;
import io.oneheap.chaos.history.Kind;
import io.oneheap.chaos.load.Noticeboard.Request;
import io.oneheap.chaos.load.Recorder.Attempt;
import io.oneheap.cluster.Await;
import java.util.List;
import java.util.Random;

/**
 * Watches its seat's noticeboard, and changes anyone's on request. It asks for the next change only
 * once its watch has shown the last, so no later change can make up for a call that was missed.
 */
final class Spotter {
  private final Heap heap;
  private final List<Request> requests;
  private final Request own;
  private final Recorder recorder;
  private final Random random;
  private boolean isWatching;
  private long postedAtStart;
  private volatile long shown;

  Spotter(Heap heap, Recorder recorder, Random random, int seat) {
    this.heap = heap;
    this.recorder = recorder;
    this.random = random;
    requests = Bank.of(heap).annex.requests;
    own = requests.get(seat);
  }

  void work() {
    recorder.call(Kind.SPOT, List.of(), this::spot);
    Request request = requests.get(random.nextInt(requests.size()));
    recorder.call(
        Kind.POST, List.of(), call -> heap.atomically(List.of(request), () -> post(request, call)));
  }

  private void post(Request request, Attempt call) {
    if (request.isOpen) {
      request.board.flip(request.posted ^ call.id, random);
      request.posted = call.id;
      request.isOpen = false;
    }
  }

  private void spot(Attempt call) {
    if (!isWatching) {
      Noticeboard board = own.board;
      heap.watch(board, () -> shown = board.shown());
      postedAtStart = heap.atomically(List.of(own), () -> own.posted);
      isWatching = true;
    }
    long posted;
    synchronized (own) {
      if (own.isOpen) {
        return;
      }
      posted = own.posted;
    }
    if (posted != postedAtStart) {
      Await.within(Kind.WAIT_LIMIT, () -> shown == posted);
      call.saw(0, posted);
      call.saw(1, shown);
    }
    synchronized (own) {
      own.isOpen = true;
    }
  }
}
