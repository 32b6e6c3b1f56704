package io.oneheap.stripe.delegation;

import io.oneheap.protocol.Answers;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.MalformedException;
import io.oneheap.protocol.message.ToNode;
import io.oneheap.stripe.commit.SavedAnswers;
import io.oneheap.stripe.commit.SavedState;
import io.oneheap.stripe.locks.LockTable;
import io.oneheap.stripe.log.Appender;
import io.oneheap.stripe.member.MemberNode;
import io.oneheap.stripe.member.NodeStream;
import io.oneheap.stripe.settings.ServerSettings;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Passes delegated calls to the nodes that have their locks, and the answers back, during one view.
 *
 * <p>A call is forwarded once. If anything goes wrong after that, it is declined, and its caller
 * takes the lock itself. So where a call goes decides only how fast it is; {@link SavedAnswers}
 * keeps it from taking effect twice.
 */
public final class CallRouter {
  private static final long SWEEP_NANOS = 100_000_000;
  private static final Input DECLINED = new Input(new byte[0]);

  /** A call that awaits its answer from the far end of a connection. */
  private record Forward(NodeStream to, long atNanos) {}

  private record Departure(long caller, long atNanos) {}

  private final SavedAnswers answers;
  private final Appender log;
  private final LockTable locks;
  private final Long2ObjectMap<MemberNode> members;
  private final LongConsumer keep;
  private final long keptNanos;

  /** By the caller's incarnation, and then the call's number. */
  private final Long2ObjectOpenHashMap<Long2ObjectOpenHashMap<Forward>> forwards =
      new Long2ObjectOpenHashMap<>();

  /** For locks that no node had: the caller that was lately sent to get each. */
  private final Long2ObjectOpenHashMap<MemberNode> fetchers = new Long2ObjectOpenHashMap<>();

  private final ArrayDeque<Departure> departures = new ArrayDeque<>();
  private long nowNanos;
  private long sweptAtNanos;

  /** An expired caller's answers are kept for {@code keptNanos}. */
  public CallRouter(
      SavedState saved,
      Appender log,
      LockTable locks,
      Long2ObjectMap<MemberNode> members,
      long keptNanos) {
    this.answers = saved.answers();
    this.log = log;
    this.locks = locks;
    this.members = members;
    this.keep = saved.store().marking()::keep;
    this.keptNanos = keptNanos;
    for (long caller : answers.expiredCallers()) {
      departures.add(new Departure(caller, 0));
    }
  }

  public void call(MemberNode caller, long lock, long number, Input parcel) {
    Answers.checkParcel(parcel, keep); // The holder may have made its report already.
    keep.accept(lock);
    NodeStream holder = holderFor(caller, lock);
    if (holder == null || !holder.outbox.hasRoom()) {
      answered(
          caller.incarnation, number, DECLINED); // No node has seen it, so this needs no record.
      return;
    }
    var open = forwards.computeIfAbsent(caller.incarnation, id -> new Long2ObjectOpenHashMap<>());
    if (open.size() >= Answers.OPEN_CALLS) {
      throw new MalformedException("it has more than " + Answers.OPEN_CALLS + " open calls");
    }
    open.put(number, new Forward(holder, nowNanos));
    holder.afterThrough().serve(lock, caller.incarnation, number, parcel);
  }

  /** Only the first caller fetches a free lock. If all did, it would visit every one of them. */
  private @Nullable NodeStream holderFor(MemberNode caller, long lock) {
    NodeStream writer = locks.lastWriter(lock);
    if (writer != null) {
      return writer;
    }
    MemberNode fetcher = fetchers.putIfAbsent(lock, caller);
    return fetcher == null || !fetcher.isLive() ? null : fetcher.stream();
  }

  public void decline(long caller, long number) {
    log.append(out -> SavedAnswers.decline(out, caller, number));
  }

  public void confirm(MemberNode caller, long through, long[] open) {
    log.append(out -> SavedAnswers.confirm(out, caller.incarnation, through, open));
  }

  /** Checks the answers of a run that is about to be logged. */
  public void check(Input run) {
    Answers.read(run, (caller, number, parcel) -> Answers.checkParcel(parcel, keep));
  }

  /** Tells a caller of an answer that is saved. */
  public void answered(long caller, long number, Input parcel) {
    var open = forwards.get(caller);
    if (open != null) {
      open.remove(number);
    }
    Answers.checkParcel(parcel, keep);
    NodeStream stream = members.get(caller).stream();
    if (stream != null) {
      stream.afterThrough().answered(number, parcel);
    }
  }

  /** The connection has ended or will be ignored. Its node declines its own calls if it returns. */
  public void lost(MemberNode member, NodeStream stream) {
    forwards.remove(member.incarnation);
    declineAll(forward -> forward.to() == stream);
  }

  public void expired(long caller) {
    if (answers.keepsAny(caller)) {
      departures.add(new Departure(caller, nowNanos));
    }
  }

  /** Tells an expired caller what became of its calls. */
  public void tellAnswers(ToNode node, long caller) {
    answers.forEachOf(caller, (same, number, parcel) -> node.answered(number, parcel));
    if (answers.hasForgotten(caller)) {
      node.answersForgotten();
    }
  }

  public void tick(long elapsedNanos) {
    nowNanos += elapsedNanos;
    if (nowNanos - sweptAtNanos >= SWEEP_NANOS) {
      sweptAtNanos = nowNanos;
      fetchers.clear();
      declineAll(forward -> nowNanos - forward.atNanos() >= ServerSettings.LEASE_NANOS);
    }
    while (!departures.isEmpty() && nowNanos - departures.getFirst().atNanos() >= keptNanos) {
      long caller = departures.removeFirst().caller();
      log.append(out -> SavedAnswers.forget(out, caller));
    }
  }

  private void declineAll(Predicate<Forward> hopeless) {
    forwards.forEach(
        (caller, open) -> {
          for (long number : new LongArrayList(open.keySet())) {
            if (hopeless.test(open.get(number))) {
              open.remove(number);
              decline(caller, number);
            }
          }
        });
  }
}
