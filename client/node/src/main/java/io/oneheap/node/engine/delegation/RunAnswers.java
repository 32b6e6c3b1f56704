package io.oneheap.node.engine.delegation;

import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Drafts;
import io.oneheap.node.section.LineOrder;
import io.oneheap.node.section.ShippedBody;
import io.oneheap.protocol.Answers;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Invariants;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Values;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The answers of one run. Its calls are saved at one stamp and under all their writers' locks, so
 * only a {@link Receipt} can tell a caller what later calls have written over.
 */
final class RunAnswers {
  @SuppressWarnings("ArrayRecordComponent") // Answers are never compared or changed.
  private record Answer(
      ServedCall call,
      boolean saved,
      List<Handle> fetched,
      LineOrder ordering,
      Long2ObjectMap<int[]> written,
      Long2LongMap reads,
      @Nullable Object[] values) {}

  private final Memberships memberships;
  private final LaterWrites none = new LaterWrites();
  private final List<Answer> answers = new ArrayList<>();
  private final Output parcel = new Output();
  private final Output encoded = new Output();

  /** The objects that the receipts name. */
  private final LongSet named = new LongOpenHashSet(0);

  private boolean isOutdated;
  private long carriedBytes;

  RunAnswers(Memberships memberships) {
    this.memberships = memberships;
  }

  /** Returns false if the answer is too large. {@code drafts} is null if the call only read. */
  boolean add(
      ServedCall call,
      @Nullable ShippedBody body,
      @Nullable Drafts drafts,
      Long2LongMap reads,
      @Nullable Object[] values) {
    Long2ObjectMap<int[]> written = writtenBy(call, drafts);
    Long2LongMap read =
        reads.isEmpty() ? Long2LongMaps.EMPTY_MAP : new Long2LongLinkedOpenHashMap(reads);
    List<Handle> fetched = body == null ? List.of() : body.fetched;
    LineOrder ordering = body == null ? LineOrder.NONE : body.lineOrder();
    Answer answer = new Answer(call, drafts != null, fetched, ordering, written, read, values);
    // The bits for each read may yet grow to a whole number.
    if (!write(answer, none)
        || parcel.size() + (Long.BYTES + 1L) * reads.size() > Answers.PARCEL_BYTES) {
      return false;
    }
    answers.add(answer);
    carriedBytes += call.shipment == null ? 0 : call.shipment.drafts().remaining();
    Answers.add(encoded, call.caller, call.number, parcel.toInput());
    isOutdated = isOutdated || (!named.isEmpty() && !Collections.disjoint(named, written.keySet()));
    if (call.goesOn) {
      named.addAll(written.keySet());
      named.addAll(reads.keySet());
    }
    return true;
  }

  /** Returns the size of the answers, and of the drafts that their calls have carried. */
  long bytes() {
    return encoded.size() + carriedBytes;
  }

  /** Lists a call's writes, if its receipt or an earlier one depends on them. */
  private Long2ObjectMap<int[]> writtenBy(ServedCall call, @Nullable Drafts drafts) {
    if (drafts == null || !(call.goesOn || !named.isEmpty() || memberships.isStriped())) {
      return Long2ObjectMaps.emptyMap();
    }
    Long2ObjectMap<int[]> written = new Long2ObjectLinkedOpenHashMap<>(2);
    drafts.forEachUndoable((handle, edit) -> written.put(handle.id(), edit.undoableSlots()));
    return written;
  }

  private boolean write(Answer answer, LaterWrites later) {
    Long2ObjectMap<int[]> told = answer.call.goesOn ? answer.written : Long2ObjectMaps.emptyMap();
    parcel.clear();
    Values.write(
        parcel,
        Receipt.of(
            answer.saved,
            answer.fetched,
            answer.ordering,
            otherStripes(answer),
            told,
            answer.reads,
            later));
    return Parcels.write(parcel, answer.values);
  }

  private long otherStripes(Answer answer) {
    if (!memberships.isStriped()) {
      return 0;
    }
    long stripes = 0;
    for (long id : answer.written.keySet()) {
      stripes |= memberships.of(id).bit();
    }
    return stripes & ~answer.call.membership.bit();
  }

  /** Returns them as a list of {@link Answers}. */
  Output encoded() {
    if (isOutdated) {
      isOutdated = false;
      LaterWrites later = new LaterWrites();
      byte[][] parcels = new byte[answers.size()][];
      for (int i = parcels.length - 1; i >= 0; i--) {
        Invariants.check(write(answers.get(i), later), "an answer has kept its room");
        parcels[i] = parcel.toArray();
        answers.get(i).written.forEach(later::add);
      }
      encoded.clear();
      for (int i = 0; i < parcels.length; i++) {
        ServedCall call = answers.get(i).call;
        Answers.add(encoded, call.caller, call.number, new Input(parcels[i]));
      }
    }
    return encoded;
  }
}
