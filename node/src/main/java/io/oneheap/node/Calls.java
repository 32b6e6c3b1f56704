package io.oneheap.node;

import io.oneheap.protocol.Input;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The delegated calls that this node's threads make. A call is sent once. If its connection breaks,
 * the node declines it on the next, and so learns whether it took effect.
 */
final class Calls {
  private static final long CONFIRM_NANOS = 250_000_000;

  /** A call that has left. It keeps its objects from being collected until it is answered. */
  static final class Call {
    private final Batch fate = new Batch(0, 0);
    final Handle lock;
    final @Nullable Object[] arguments;
    private @Nullable Object[] answer = Parcels.DECLINED;
    boolean outlivedConnection;

    Call(Handle lock, @Nullable Object[] arguments) {
      this.lock = lock;
      this.arguments = arguments;
    }
  }

  private final Incarnation node;
  final Sections sections;
  private final LongSupplier clock;
  private final Long2ObjectLinkedOpenHashMap<Call> open = new Long2ObjectLinkedOpenHashMap<>();
  private long lastNumber;
  private boolean unconfirmed;
  private boolean forgotten;
  private long confirmAtNanos;

  Calls(Incarnation node, Sections sections, LongSupplier clock) {
    this.node = node;
    this.sections = sections;
    this.clock = clock;
    this.confirmAtNanos = clock.getAsLong();
  }

  long sent() {
    return lastNumber;
  }

  /** Before a welcome, an expiry follows, and the caller must wait for that to void its copies. */
  void onAnswered(long number, Input parcel, boolean welcomed) {
    Call call = open.get(number);
    if (call != null) {
      call.answer = Parcels.read(parcel, node.cache);
      if (welcomed) {
        open.remove(number);
        unconfirmed = true;
        call.fate.settle(null);
      }
    }
  }

  void onAnswersForgotten() {
    forgotten = true;
  }

  void onCheckIn() {
    unconfirmed = lastNumber > 0;
    open.forEach(
        (number, call) -> {
          call.outlivedConnection = true;
          node.link.send(stripe -> stripe.decline(node.id(), number));
        });
  }

  void onExpired(boolean allForgotten) {
    for (Call call : open.values()) {
      boolean unknown = (forgotten || allForgotten) && call.answer.length == 0;
      call.fate.settle(unknown ? Failures.FORGOTTEN : null);
    }
    open.clear();
    forgotten = false;
  }

  void tick() {
    long now = clock.getAsLong();
    if (unconfirmed && now - confirmAtNanos >= 0) {
      unconfirmed = false;
      confirmAtNanos = now + CONFIRM_NANOS;
      node.link.send(stripe -> stripe.confirmCalls(lastNumber, open.keySet().toLongArray()));
    }
  }
}
