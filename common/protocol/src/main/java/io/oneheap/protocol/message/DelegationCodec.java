package io.oneheap.protocol.message;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Origin;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Shipment;
import io.oneheap.protocol.Want;
import java.util.List;

/** Writes and reads {@link DelegationMessages}. */
public final class DelegationCodec {
  private static final int CALL = Tags.DELEGATION + 1;
  private static final int DECLINE = Tags.DELEGATION + 2;
  private static final int CONFIRM_CALLS = Tags.DELEGATION + 3;
  private static final int SERVE = Tags.DELEGATION + 4;
  private static final int ANSWERED = Tags.DELEGATION + 5;
  private static final int ANSWERS_FORGOTTEN = Tags.DELEGATION + 6;
  private static final int OFFER = Tags.DELEGATION + 7;
  private static final int REPLY = Tags.DELEGATION + 8;
  private static final int SERVE_SHIPPED = Tags.DELEGATION + 9;
  private static final int QUEUED = Tags.DELEGATION + 10;
  private static final int CLAIMED = Tags.DELEGATION + 11;
  private static final int ASK_ANSWER = Tags.DELEGATION + 12;
  private static final int ANSWER_FORGOTTEN = Tags.DELEGATION + 13;
  private static final int REST = Tags.DELEGATION + 14;
  private static final int CONFIRM_FORMER_CALLS = Tags.DELEGATION + 15;

  /** The question has this tag, and so has its answer. */
  private static final int CALL_FATES = Tags.DELEGATION;

  // Each of these has the tag of a message that goes the other way.
  private static final int TAKE_BACK = QUEUED;
  private static final int HAND_BACK = DECLINE;
  private static final int KEEP_CALL = CLAIMED;
  private static final int SERVES = SERVE;
  private static final int BEGUN = REPLY;

  private DelegationCodec() {}

  /** Writes what a node sends. */
  public interface ToStripeWriter extends DelegationMessages.ToStripe, MessageSink {
    @Override
    default void call(long lock, long number, Origin origin, Input parcel) {
      origin.write(begin(CALL).writeVar(lock).writeVar(number)).writeSized(parcel);
    }

    @Override
    default void offer(long lock, long number, List<Want> wants, Shipment shipment, Input parcel) {
      Output out = begin(OFFER).writeVar(lock).writeVar(number);
      Want.writeAll(out, wants);
      shipment.write(out);
      out.writeSized(parcel);
    }

    @Override
    default void reply(long caller, long number, long stamp, Input parcel) {
      begin(REPLY).writeFixed(caller).writeVar(number).writeVar(stamp).writeSized(parcel);
    }

    @Override
    default void decline(long caller, long number) {
      begin(DECLINE).writeFixed(caller).writeVar(number);
    }

    @Override
    default void takeBack(long number) {
      begin(TAKE_BACK).writeVar(number);
    }

    @Override
    default void serves(long lock) {
      begin(SERVES).writeVar(lock);
    }

    @Override
    default void keepCall(long caller, long number) {
      begin(KEEP_CALL).writeFixed(caller).writeVar(number);
    }

    @Override
    default void confirmCalls(long through, long[] open) {
      Ids.writeAll(begin(CONFIRM_CALLS).writeVar(through), open);
    }

    @Override
    default void askAnswer(long incarnation, long number) {
      begin(ASK_ANSWER).writeFixed(incarnation).writeVar(number);
    }

    @Override
    default void confirmFormerCalls(long incarnation, long through, long[] open) {
      Ids.writeAll(begin(CONFIRM_FORMER_CALLS).writeFixed(incarnation).writeVar(through), open);
    }

    @Override
    default void askCallFates(long caller, long[] numbers) {
      Ids.writeAll(begin(CALL_FATES).writeFixed(caller), numbers);
    }
  }

  static void readToStripe(int tag, Input in, DelegationMessages.ToStripe to) {
    switch (tag) {
      case CALL -> to.call(Ids.read(in), in.readVar(), Origin.read(in), in.readSized());
      case OFFER ->
          to.offer(Ids.read(in), in.readVar(), Want.readAll(in), Shipment.read(in), in.readSized());
      case REPLY -> to.reply(in.readFixed(), in.readVar(), in.readVar(), in.readSized());
      case DECLINE -> to.decline(in.readFixed(), in.readVar());
      case TAKE_BACK -> to.takeBack(in.readVar());
      case SERVES -> to.serves(Ids.read(in));
      case KEEP_CALL -> to.keepCall(in.readFixed(), in.readVar());
      case CONFIRM_CALLS -> to.confirmCalls(in.readVar(), Ids.readAll(in));
      case ASK_ANSWER -> to.askAnswer(in.readFixed(), in.readVar());
      case CONFIRM_FORMER_CALLS ->
          to.confirmFormerCalls(in.readFixed(), in.readVar(), Ids.readAll(in));
      case CALL_FATES -> to.askCallFates(in.readFixed(), Ids.readAll(in));
      default -> throw Tags.unknown(tag);
    }
  }

  /** Writes what a server sends. */
  public interface ToNodeWriter extends DelegationMessages.ToNode, MessageSink {
    @Override
    default void serve(long lock, long caller, long number, Origin origin, Input parcel) {
      origin
          .write(begin(SERVE).writeVar(lock).writeFixed(caller).writeVar(number))
          .writeSized(parcel);
    }

    @Override
    default void serveShipped(
        long lock, long caller, long number, Shipment shipment, Input parcel) {
      Output out = begin(SERVE_SHIPPED).writeVar(lock).writeFixed(caller).writeVar(number);
      shipment.write(out);
      out.writeSized(parcel);
    }

    @Override
    default void handBack(long lock, long caller, long number) {
      begin(HAND_BACK).writeVar(lock).writeFixed(caller).writeVar(number);
    }

    @Override
    default void begun(long number) {
      begin(BEGUN).writeVar(number);
    }

    @Override
    default void queued(long number) {
      begin(QUEUED).writeVar(number);
    }

    @Override
    default void rest(long lock, long nanos) {
      begin(REST).writeVar(lock).writeVar(nanos);
    }

    @Override
    default void answered(long number, long stamp, Input parcel) {
      begin(ANSWERED).writeVar(number).writeVar(stamp).writeSized(parcel);
    }

    @Override
    default void answersForgotten() {
      begin(ANSWERS_FORGOTTEN);
    }

    @Override
    default void claimed(long number) {
      begin(CLAIMED).writeVar(number);
    }

    @Override
    default void answerForgotten(long number) {
      begin(ANSWER_FORGOTTEN).writeVar(number);
    }

    @Override
    default void callFates(long caller, long[] done, long[] orphaned) {
      Ids.writeAll(Ids.writeAll(begin(CALL_FATES).writeFixed(caller), done), orphaned);
    }
  }

  static void readToNode(int tag, Input in, DelegationMessages.ToNode to) {
    switch (tag) {
      case SERVE ->
          to.serve(Ids.read(in), in.readFixed(), in.readVar(), Origin.read(in), in.readSized());
      case SERVE_SHIPPED ->
          to.serveShipped(
              Ids.read(in), in.readFixed(), in.readVar(), Shipment.read(in), in.readSized());
      case HAND_BACK -> to.handBack(Ids.read(in), in.readFixed(), in.readVar());
      case BEGUN -> to.begun(in.readVar());
      case QUEUED -> to.queued(in.readVar());
      case REST -> to.rest(Ids.read(in), in.readVar());
      case ANSWERED -> to.answered(in.readVar(), in.readVar(), in.readSized());
      case ANSWERS_FORGOTTEN -> to.answersForgotten();
      case CLAIMED -> to.claimed(in.readVar());
      case ANSWER_FORGOTTEN -> to.answerForgotten(in.readVar());
      case CALL_FATES -> to.callFates(in.readFixed(), Ids.readAll(in), Ids.readAll(in));
      default -> throw Tags.unknown(tag);
    }
  }
}
