package io.oneheap.junit;

import io.oneheap.Heap;
import io.oneheap.cluster.CommandChannel;
import io.oneheap.junit.Parcels.Reply;
import io.oneheap.junit.Parcels.Request;

/** The node's side of a {@link TestNode}. Each task gets a new thread. */
final class TestNodeMain {
  private TestNodeMain() {}

  public static void main(String[] args) throws InterruptedException {
    CommandChannel channel = CommandChannel.open();
    while (true) {
      Request request = Parcels.unpack(channel.receive(), Request.class);
      new Thread(() -> channel.send(answer(request)), request.threadName()).start();
    }
  }

  private static String answer(Request request) {
    try {
      return Parcels.pack(new Reply(request.id(), request.task().call(Heap.connect()), null));
    } catch (Throwable failure) {
      try {
        return Parcels.pack(new Reply(request.id(), null, portable(failure)));
      } catch (RuntimeException unsendable) {
        Throwable inWords = new IllegalStateException(failure.toString());
        inWords.setStackTrace(failure.getStackTrace());
        return Parcels.pack(new Reply(request.id(), null, inWords));
      }
    }
  }

  /** Some assertion errors hold the values that they compared, which may not be serializable. */
  private static Throwable portable(Throwable failure) {
    if (!(failure instanceof AssertionError)) {
      return failure;
    }
    AssertionError copy = new AssertionError(failure.getMessage(), failure.getCause());
    copy.setStackTrace(failure.getStackTrace());
    return copy;
  }
}
