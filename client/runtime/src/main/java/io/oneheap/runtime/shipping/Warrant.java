package io.oneheap.runtime.shipping;

import io.oneheap.node.api.Node;
import io.oneheap.node.engine.delegation.Outcome;
import io.oneheap.node.object.Handle;
import io.oneheap.runtime.sharing.SentFields;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.spi.Shareable;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One offer's word that the {@link SentFields} which it carries have not been changed or shared.
 *
 * <p>A thread that changes one withdraws the offer, and waits until the stripe has said that the
 * section has run or never will. It never waits for the section, which may need one of its locks.
 * The holder has no part in this, so it works with any release.
 */
final class Warrant implements SentFields.Carrier {
  private static final Outcome WITHDRAWN =
      new Outcome(null, "uses an input that another thread has just changed or shared");

  /** The offering thread fills this before the offer leaves. */
  private final List<SentFields> objects = new ArrayList<>(0);

  // The offering thread sets the first and then reads the second. A writer does the opposite.
  private volatile @Nullable Object @Nullable [] message;
  private volatile boolean isVoid;

  /** Precedes the reading of a field. Returns false if it must not be sent. */
  boolean covers(Shareable object, int number) {
    SentFields fields = SentFields.of(object);
    return fields != null && fields.send(number, this) && objects.add(fields);
  }

  /** Makes the offer. The warrant lasts for as long as the section may run, even if this throws. */
  Outcome offer(Handle lock, @Nullable Object[] packed) {
    Node node = Shared.node();
    message = packed;
    try {
      Outcome outcome = isVoid ? WITHDRAWN : node.shipping.offer(node.strand(), lock, packed);
      end();
      return isVoid && outcome.values() == null ? WITHDRAWN : outcome;
    } catch (Throwable e) {
      if (!objects.isEmpty()) {
        node.shipping.afterOffer(packed, this::end);
      }
      throw e;
    }
  }

  void end() {
    objects.forEach(fields -> fields.end(this));
  }

  @Override
  public void callOff() {
    isVoid = true;
    @Nullable Object[] sent = message;
    if (sent != null) {
      Shared.node().shipping.withdraw(sent);
    }
  }
}
