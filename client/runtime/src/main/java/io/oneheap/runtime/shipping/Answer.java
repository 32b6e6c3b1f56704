package io.oneheap.runtime.shipping;

import io.oneheap.HeapException;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.UnshareableException;
import io.oneheap.protocol.OutOfLine;
import io.oneheap.runtime.sharing.Shared;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.ListIterator;
import org.jspecify.annotations.Nullable;

/** How a twin's outcome travels: whether it threw, and then the exception or the outputs. */
@OutOfLine
final class Answer {
  private Answer() {}

  /** Takes the parcel that brought the inputs. */
  static @Nullable Object[] ofOutputs(Parcel parcel, Locals outputs) throws Parcel.CannotSend {
    List<@Nullable Object> answer = new ArrayList<>(1 + outputs.values.size());
    answer.add(false);
    parcel.packInto(answer, outputs.values);
    return answer.toArray();
  }

  static @Nullable Object[] ofThrown(Parcel parcel, Site site, Throwable thrown)
      throws Parcel.CannotSend {
    return new @Nullable Object[] {
      true, Thrown.pack(thrown, parcel, site), parcel.constantHolding(thrown)
    };
  }

  /** Returns the outputs, or throws what the twin threw. Takes the parcel that sent the inputs. */
  static Locals open(Parcel parcel, Site site, @Nullable Object[] answer) throws Throwable {
    Throwable thrown;
    try {
      if (Boolean.FALSE.equals(answer[0])) {
        return new Locals(parcel.unpackFrom(1, answer));
      }
      thrown = Thrown.unpack(answer[1], parcel, site);
      if (answer[2] instanceof String constant) {
        thrown = ownConstant(constant, thrown);
      }
    } catch (HeapException e) {
      throw unreadable(site, e);
    }
    throw thrown;
  }

  /** Does the same for an answer that starts with {@link RecordedCalls}, and makes those. */
  static Locals openShipped(Parcel parcel, Site site, @Nullable Object[] answer) throws Throwable {
    RecordedCalls recorded = new RecordedCalls();
    ListIterator<@Nullable Object> values = Arrays.asList(answer).listIterator();
    try {
      recorded.unpack(values, parcel, site);
    } catch (HeapException e) {
      throw unreadable(site, e);
    }
    try {
      return open(parcel, site, Arrays.copyOfRange(answer, values.nextIndex(), answer.length));
    } finally {
      if (recorded.prints()) {
        Shared.node().shipping.awaitTurnToPrint(Shared.node().strand());
      }
      recorded.make();
    }
  }

  /** Makes only the recorded calls, for a caller that has stopped waiting. */
  static void makeCalls(Parcel parcel, Site site, @Nullable Object[] answer) {
    RecordedCalls recorded = new RecordedCalls();
    recorded.unpack(Arrays.asList(answer).iterator(), parcel, site);
    recorded.make();
  }

  private static Throwable unreadable(Site site, HeapException e) {
    String message =
        "The call of %s took effect, but this node cannot read its outcome. %s"
            .formatted(site.describe(), e.getMessage());
    // The releases that this unwinds must repeat it, and not say that the work was dropped.
    return Shared.node()
        .fail(
            Shared.node().strand(),
            e instanceof UnshareableException
                ? new UnshareableException(message)
                : new OutcomeUnknownException(message));
  }

  /** Returns the copy if this node's version has no such constant. */
  private static Throwable ownConstant(String name, Throwable copy) {
    try {
      Object own = FinalField.named(name).value();
      return own.getClass() == copy.getClass() ? (Throwable) own : copy;
    } catch (UnshareableException | IllegalArgumentException e) {
      return copy;
    }
  }
}
