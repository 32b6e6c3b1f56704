package io.oneheap.node.delegation;

import io.oneheap.node.link.StripeLink;
import io.oneheap.protocol.Answers;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Values;

/** Answers the calls that have no effect, and so need no batch. */
final class Replies {
  private static final int CAUSE_CHARS = 1000;

  private final StripeLink link;

  Replies(StripeLink link) {
    this.link = link;
  }

  void decline(long caller, long number) {
    link.send(stripe -> stripe.decline(caller, number));
  }

  void sendBack(ServedCall call, String cause) {
    Output parcel = new Output();
    Values.write(parcel, cause.substring(0, Math.min(cause.length(), CAUSE_CHARS)));
    link.send(stripe -> stripe.reply(call.caller, call.number, parcel.toInput()));
  }

  /** Sends a list of {@link Answers} whose bodies only read, and only what is saved. */
  void sendAll(Input answers) {
    link.send(stripe -> Answers.readList(answers, stripe::reply));
  }
}
