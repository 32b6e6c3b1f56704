package io.oneheap.stripe.delegation;

import io.oneheap.protocol.Answers;
import io.oneheap.protocol.MalformedException;
import io.oneheap.stripe.delegation.OpenCall.State;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds a stripe's open calls: by their ids, and those that are in no line by their age. So no
 * search passes the calls that only wait, however many they are. It is the front's.
 */
final class OpenCalls {
  /** By the caller's incarnation, and then the call's number. */
  private final Long2ObjectOpenHashMap<Long2ObjectOpenHashMap<OpenCall>> byCaller =
      new Long2ObjectOpenHashMap<>();

  // The ends of the list of the calls that are under way, in the order of their last changes.
  private @Nullable OpenCall oldest;
  private @Nullable OpenCall newest;

  void add(OpenCall call) {
    var calls =
        byCaller.computeIfAbsent(call.caller.incarnation, id -> new Long2ObjectOpenHashMap<>());
    if (calls.size() >= Answers.OPEN_CALLS) {
      throw new MalformedException("it has more than " + Answers.OPEN_CALLS + " open calls");
    } else if (calls.putIfAbsent(call.number, call) != null) {
      throw new MalformedException("it makes call " + call.number + " twice");
    }
  }

  @Nullable OpenCall find(long caller, long number) {
    var calls = byCaller.get(caller);
    return calls == null ? null : calls.get(number);
  }

  void remove(OpenCall call) {
    byCaller.get(call.caller.incarnation).remove(call.number);
  }

  Iterable<OpenCall> removeAllOf(long caller) {
    var calls = byCaller.remove(caller);
    return calls == null ? List.of() : calls.values();
  }

  void changeState(OpenCall call, State state, long nowNanos) {
    if (call.state.isUnderWay()) {
      join(call.older, call.newer);
      call.older = null;
      call.newer = null;
    }
    call.state = state;
    call.sinceNanos = nowNanos;
    if (state.isUnderWay()) {
      join(newest, call);
      join(call, null);
    }
  }

  private void join(@Nullable OpenCall older, @Nullable OpenCall newer) {
    if (older == null) {
      oldest = newer;
    } else {
      older.newer = newer;
    }
    if (newer == null) {
      newest = older;
    } else {
      newer.older = older;
    }
  }

  /** Returns the calls that have been under way, and in one state, since a time or longer. */
  List<OpenCall> underWaySince(long nanos) {
    List<OpenCall> found = new ArrayList<>(0);
    for (OpenCall call = oldest; call != null && call.sinceNanos <= nanos; call = call.newer) {
      found.add(call);
    }
    return found;
  }

  List<OpenCall> underWayWhere(Predicate<OpenCall> test) {
    return underWaySince(Long.MAX_VALUE).stream().filter(test).toList();
  }
}
