package io.oneheap.node.engine.delegation;

import io.oneheap.protocol.Answers;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Values;

/** Answers the calls that have no effect, and so need no batch. */
final class Replies {
  private static final int CAUSE_CHARS = 1000;

  private Replies() {}

  static void decline(ServedCall call) {
    call.membership.link.send(stripe -> stripe.decline(call.caller, call.number));
  }

  static void sendBack(ServedCall call, String cause) {
    Output parcel = new Output();
    Values.write(parcel, cause.substring(0, Math.min(cause.length(), CAUSE_CHARS)));
    call.membership.link.send(
        stripe -> stripe.reply(call.caller, call.number, 0, parcel.toInput()));
  }

  /** Leaves a call to its caller. Only an offer can be told why. */
  static void refuse(ServedCall call, String cause) {
    if (call.shipment == null) {
      decline(call);
    } else {
      sendBack(call, cause);
    }
  }

  /** Answers a run whose bodies only read, and only what is saved up to a stamp. */
  static void sendAll(Run run, long stamp) {
    run.answered
        .get(0)
        .membership
        .link
        .send(
            stripe ->
                Answers.readList(
                    run.answers.encoded().toInput(),
                    (caller, number, parcel) -> stripe.reply(caller, number, stamp, parcel)));
  }
}
