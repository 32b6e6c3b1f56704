package io.oneheap.runtime.shipping;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.oneheap.runtime.sharing.BlockExposure;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The calls on outlets in one run of a section. Its caller makes them once that run has taken
 * effect, so those of any other run are never made.
 */
final class RecordedCalls {
  /**
   * One statement.
   *
   * @param outlet the outlet, or on a holder its {@linkplain OutletField#key key}
   * @param chain each call after the first is on the result of the last
   */
  private record Statement(OutletField field, Object outlet, List<OutletCall> chain) {}

  private final List<Statement> statements = new ArrayList<>(0);
  private boolean prints;

  void add(OutletField field, Object outlet, List<OutletCall> chain) {
    if (!chain.isEmpty()) {
      prints |= field.type.prints();
      statements.add(new Statement(field, outlet, chain));
    }
  }

  /** Tells whether any of them {@linkplain OutletType#prints prints}. */
  boolean prints() {
    return prints;
  }

  /** Removes a chain if it is the latest, and returns whether it was. */
  boolean takeBack(Object chain) {
    int last = statements.size() - 1;
    boolean isLatest = last >= 0 && (Object) statements.get(last).chain == chain;
    if (isLatest) {
      statements.remove(last);
    }
    return isLatest;
  }

  void packInto(List<@Nullable Object> answer, Parcel parcel, Site site) throws Parcel.CannotSend {
    answer.add(parcel.plain(statements.size()));
    for (Statement statement : statements) {
      answer.add(parcel.plain(statement.outlet));
      answer.add(parcel.plain(statement.chain.size()));
      for (OutletCall call : statement.chain) {
        call.packInto(answer, parcel, site);
      }
    }
  }

  /** Takes the parcel that sent the inputs. */
  void unpack(Iterator<@Nullable Object> answer, Parcel parcel, Site site) {
    for (int left = OutletCall.nextInt(answer); left > 0; left--) {
      Outlets.Described outlet = parcel.outlets.described((Long) requireNonNull(answer.next()));
      Class<?> type = outlet.field().javaType();
      List<OutletCall> chain = new ArrayList<>(1);
      for (int calls = OutletCall.nextInt(answer); calls > 0; calls--) {
        OutletCall call = OutletCall.unpack(type, answer, parcel, site);
        chain.add(call);
        type = call.method().getReturnType();
      }
      add(outlet.field(), outlet.value(), chain);
    }
  }

  void make() {
    for (Statement statement : statements) {
      BlockExposure.expose(); // The section is saved, but a block around it still runs.
      makeOn(statement.outlet, statement.chain);
    }
  }

  private static void makeOn(Object outlet, List<OutletCall> chain) {
    Object receiver = outlet;
    for (OutletCall call : chain) {
      receiver = call.makeOn(requireNonNull(receiver));
    }
  }

  /**
   * Prints the lines on the holder. A static outlet is there too. One in an input is gone with the
   * caller, so its calls are logged as text.
   */
  void printForLostCaller() {
    for (Statement statement : statements) {
      OutletField field = statement.field;
      Object own = field.valueIn(null);
      if (field.type.prints() && own != null) {
        makeOn(own, statement.chain);
      } else if (field.type.prints()) {
        String calls = statement.chain.stream().map(OutletCall::describe).collect(joining("."));
        System.getLogger(field.name).log(System.Logger.Level.WARNING, calls);
      }
    }
  }
}
