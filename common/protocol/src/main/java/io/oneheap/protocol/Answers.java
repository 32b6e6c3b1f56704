package io.oneheap.protocol;

import java.util.function.LongConsumer;

/**
 * The answers to calls, as they ride at the head of a batch's {@link Changes}: a zero, which is no
 * id, and then a sized list. Such a batch is a <i>run</i>.
 *
 * <p>A call's arguments, and its answer, are each a <i>parcel</i>: a row of {@link Values}. The
 * empty answer <i>declines</i> the call, which then never takes effect.
 */
public final class Answers {
  /** The most bytes in a parcel. */
  public static final int PARCEL_BYTES = 64 << 10;

  /** The most calls that one node has without an answer. */
  public static final int OPEN_CALLS = Limits.IDS_PER_MESSAGE;

  /** The stamp of a decline whose call has only waited. Its caller makes it again. */
  public static final long ONLY_WAITED = 0;

  /** The lowest stamp of any other decline. */
  public static final long NOT_ONLY_WAITED = 1;

  /** The stamp of an offer that is sent back, and that its caller's node might have served. */
  public static final long HOLDERS_FAULT = 0;

  /** The stamp of an offer that any holder would have sent back. */
  public static final long SECTIONS_FAULT = 1;

  private static final int CAUSE_CHARS = 1000;

  private Answers() {}

  /** Returns the answer that has an offer's caller run its section in place. */
  public static Input sentBack(String cause) {
    Output parcel = new Output();
    Values.write(parcel, cause.substring(0, Math.min(cause.length(), CAUSE_CHARS)));
    return parcel.toInput();
  }

  /** Tells whether a checked answer is one of {@link #sentBack}. Any other has a receipt first. */
  public static boolean isSentBack(Input parcel) {
    return parcel.hasRemaining() && parcel.array()[parcel.position()] != Values.COMPOSITE;
  }

  /** Hears one answer. A call is named by its caller's incarnation and its number. */
  public interface Visitor {
    void answer(long caller, long number, Input parcel);
  }

  /** Adds an answer to a list. */
  public static void add(Output list, long caller, long number, Input parcel) {
    list.writeFixed(caller).writeVar(number).writeSized(parcel);
  }

  /** Returns a run's changes. */
  public static Output before(Input list, Input changes) {
    int bytes = Long.BYTES + list.remaining() + changes.remaining();
    return new Output(bytes).writeByte(0).writeSized(list).writeBytes(changes);
  }

  public static boolean isRun(Input changes) {
    return changes.hasRemaining() && changes.array()[changes.position()] == 0;
  }

  /** Consumes the head of a run's changes, and returns its list. */
  static Input take(Input changes) {
    changes.readByte();
    return changes.readSized();
  }

  /** Passes on a run's answers, without consuming its changes. */
  public static void read(Input changes, Visitor to) {
    readList(take(changes.duplicate()), to);
  }

  /** Consumes a list of answers. */
  public static void readList(Input list, Visitor to) {
    while (list.hasRemaining()) {
      to.answer(list.readFixed(), list.readVar(), list.readSized());
    }
  }

  /** Checks a parcel without consuming it, and reports each id that it refers to. */
  public static void checkParcel(Input parcel, LongConsumer refs) {
    if (parcel.remaining() > PARCEL_BYTES) {
      throw new MalformedException("a call or its answer passes " + PARCEL_BYTES + " bytes");
    }
    for (Input values = parcel.duplicate(); values.hasRemaining(); ) {
      Values.skip(values, refs);
    }
  }
}
