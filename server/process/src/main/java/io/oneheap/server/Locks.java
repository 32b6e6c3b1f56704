package io.oneheap.server;

import io.oneheap.protocol.Limits;
import io.oneheap.protocol.MalformedException;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Want;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who has each lock during one view, and who waits for it.
 *
 * <p>A grant is an entry in its member's table and one in {@link #holders}. Only a lock that is
 * awaited has a queue, and a lock that nobody has or awaits is nowhere. The head of a queue is
 * granted as soon as three things hold: no other node's grant conflicts, no return of the lock is
 * riding behind an unsaved batch, and no node that has yet to check in could have the lock.
 *
 * <p>A node that returns a lock may stay in the queue as its <i>lender</i>. No thread waits for
 * that request, so it must hold up nobody: it recalls nothing, and is dropped when anyone else
 * queues.
 */
final class Locks {
  static final int MAX_REQUESTS_PER_NODE = 1 << 20;
  private static final int RECLAIMS_PER_TICK = 4096;

  /** A node's place in a lock's queue. */
  static final class Request {
    private final Member member;
    private Mode mode;
    private List<Want> wants;
    private boolean recallsSent;
    private boolean isLender;
    private long queuedNanos;

    /** The number of the node's unanswered probe, or 0. */
    private int probe;

    private Request(Member member, Mode mode, List<Want> wants) {
      this.member = member;
      this.mode = mode;
      this.wants = wants;
    }
  }

  /** A return that holds up its lock until a batch has a saved result. */
  record RidingReturn(long lock, long afterBatch) {}

  /** The locks of an expired member that have yet to be looked at. */
  private record Estate(Member member, LongIterator locks) {}

  private final LongSupplier tokens;
  private final Counters counters;
  private final Meters meters;
  private final IdIndex holders = new IdIndex();
  private final Int2ObjectOpenHashMap<Member> members = new Int2ObjectOpenHashMap<>();
  private final Long2ObjectOpenHashMap<ArrayDeque<Request>> queues = new Long2ObjectOpenHashMap<>();
  private final Long2IntOpenHashMap ridingReturns = new Long2IntOpenHashMap();
  private final ArrayDeque<Estate> estates = new ArrayDeque<>();

  /**
   * While some node has yet to check in: the locks that it cannot have, because another gave up a
   * write grant of them in this view. Null once all are in.
   */
  private @Nullable LongSet vouchedFor = new LongOpenHashSet();

  Locks(LongSupplier tokens, Counters counters, Meters meters) {
    this.tokens = tokens;
    this.counters = counters;
    this.meters = meters;
  }

  long grants() {
    return holders.size();
  }

  List<Member> grantees(long lock) {
    return Arrays.stream(holders.numbers(lock)).mapToObj(this::holder).toList();
  }

  void add(Member member) {
    members.put(member.number, member);
  }

  /** Every node of the earlier views has checked in or expired, so no grant is unknown. */
  void allCheckedIn() {
    vouchedFor = null;
    for (long lock : queues.keySet().toLongArray()) {
      serve(lock);
    }
  }

  /** Returns the connection of the node that will have the write lock last, as things stand. */
  @Nullable Feed lastWriter(long lock) {
    ArrayDeque<Request> queue = queues.get(lock);
    if (queue != null) {
      for (Iterator<Request> back = queue.descendingIterator(); back.hasNext(); ) {
        Request request = back.next();
        if (request.mode == Mode.WRITE && !request.isLender) {
          return request.member.feed;
        }
      }
    }
    int sole = holders.sole(lock);
    Member holder = sole == IdIndex.NONE || sole == IdIndex.SEVERAL ? null : holder(sole);
    return holder != null
            && holder.life == Member.Life.LIVE
            && Grant.mode(holder.grants.get(lock)) == Mode.WRITE
        ? holder.feed
        : null;
  }

  void acquire(Member member, long lock, Mode mode, List<Want> wants) {
    if (Grant.mode(member.grants.get(lock)).covers(mode)) {
      feed(member).fetch(wants); // The request crossed a grant that meets it.
      return;
    }
    dropLender(lock);
    if (!queues.containsKey(lock) && mayGrant(member, lock, mode)) {
      grant(member, lock, mode, wants);
      return;
    }
    Request queued = member.requests.get(lock);
    if (queued != null) {
      raise(queued, mode, wants);
    } else if (member.requests.size() < MAX_REQUESTS_PER_NODE) {
      enqueue(lock, new Request(member, mode, wants));
    } else {
      throw new MalformedException("it awaits more than " + MAX_REQUESTS_PER_NODE + " locks");
    }
    serve(lock);
  }

  private void enqueue(long lock, Request request) {
    request.queuedNanos = meters.nowNanos();
    request.member.requests.put(lock, request);
    queues.computeIfAbsent(lock, unused -> new ArrayDeque<>(2)).add(request);
  }

  /** Comes just before a return. It counts only if one other node waits, to write. */
  void lend(Member member, long lock, List<Want> wants) {
    ArrayDeque<Request> queue = queues.get(lock);
    Request borrower = queue == null || queue.size() > 1 ? null : queue.getFirst();
    if (borrower != null
        && borrower.mode == Mode.WRITE
        && borrower.member != member
        && !borrower.isLender
        && member.requests.size() < MAX_REQUESTS_PER_NODE) {
      Request request = new Request(member, Mode.WRITE, wants);
      request.isLender = true;
      enqueue(lock, request);
    }
  }

  private void dropLender(long lock) {
    ArrayDeque<Request> queue = queues.get(lock);
    if (queue != null && queue.getLast().isLender) {
      queue.removeLast().member.requests.remove(lock);
      if (queue.isEmpty()) {
        queues.remove(lock);
      }
    }
  }

  private static void raise(Request request, Mode mode, List<Want> wants) {
    if (!request.mode.covers(mode)) {
      request.mode = mode;
      request.recallsSent = false;
    }
    if (request.wants.size() + wants.size() > 2 * Limits.IDS_PER_MESSAGE) {
      throw new MalformedException("it wants too many objects with one grant");
    }
    request.wants = Stream.concat(request.wants.stream(), wants.stream()).toList();
  }

  void giveBack(Member member, long lock, long token, Mode keep, long afterBatch) {
    if (!member.hasLogged(afterBatch)) {
      throw new MalformedException("a return rides behind batch " + afterBatch + ", never sent");
    }
    long grant = member.grants.get(lock);
    if (Grant.token(grant) != token || keep.covers(Grant.mode(grant))) {
      return;
    }
    if (!member.hasSaved(afterBatch)) {
      member.ridingReturns.add(new RidingReturn(lock, afterBatch));
      ridingReturns.addTo(lock, 1);
    }
    lower(member, lock, keep);
    serve(lock);
  }

  void probe(Member member, long lock, int number) {
    Request request = member.requests.get(lock);
    if (request != null) { // Otherwise the grant is on its way.
      request.probe = number;
      askHolders(lock, request);
    }
  }

  /** Passes a holder's answer on. The ticket names the member that asked, and its probe. */
  void busy(long lock, long ticket) {
    Member asker = members.get((int) (ticket >>> Integer.SIZE));
    Request request = asker == null ? null : asker.requests.get(lock);
    if (request != null && request.probe == (int) ticket) {
      request.probe = 0;
      feed(request.member).busy(lock, (int) ticket);
    }
  }

  /** A grant may be idle, and only its holder knows. Each new holder is asked in turn. */
  private void askHolders(long lock, Request request) {
    if (request.probe != 0) {
      long ticket = (long) request.member.number << Integer.SIZE | request.probe;
      for (int number : holders.numbers(lock)) {
        Feed feed = holder(number).feed;
        if (feed != null && number != request.member.number) {
          feed.probe(lock, ticket);
        }
      }
    }
  }

  /** Passes on the locks whose returns rode behind batches that now have saved results. */
  void batchSaved(Member member) {
    ArrayDeque<RidingReturn> returns = member.ridingReturns;
    while (!returns.isEmpty() && member.hasSaved(returns.getFirst().afterBatch())) {
      long lock = returns.removeFirst().lock();
      if (ridingReturns.addTo(lock, -1) == 1) {
        ridingReturns.remove(lock);
        serve(lock);
      }
    }
  }

  void forgetRequests(Member member) {
    long[] locks = member.requests.keySet().toLongArray();
    for (long lock : locks) {
      dequeue(member, lock);
    }
    for (long lock : locks) {
      serve(lock);
    }
  }

  void withdraw(Member member, long lock) {
    if (member.requests.containsKey(lock)) {
      dequeue(member, lock);
      serve(lock);
    }
  }

  /** A recalled grant admits no new reader, so a recall must not outlive its cause. */
  private void dequeue(Member member, long lock) {
    Request request = member.requests.remove(lock);
    Objects.requireNonNull(queues.get(lock)).remove(request);
    for (int number : request.recallsSent ? holders.numbers(lock) : new int[0]) {
      Member holder = holder(number);
      long grant = holder.grants.get(lock);
      if (holder.feed != null && Grant.keep(grant) == Mode.NONE) {
        holder.grants.put(lock, Grant.keeping(grant, Grant.mode(grant)));
        holder.feed.recall(lock, Mode.WRITE);
      }
    }
  }

  /** Marks all the member's grants as unclaimed. They stay its own until {@link #endCheckIn}. */
  void beginCheckIn(Member member) {
    for (Long2LongMap.Entry entry : Long2LongMaps.fastIterable(member.grants)) {
      entry.setValue(Grant.keeping(entry.getLongValue(), Mode.NONE));
    }
  }

  /** Records a grant that a check-in declares. A new active takes millions, on trust. */
  void claim(Member member, long lock, Mode mode, long token) {
    // The token is the node's, since a later grant may have been lost with its connection.
    Mode recorded = Grant.mode(member.grants.put(lock, Grant.of(token, mode, mode)));
    if (recorded == Mode.NONE) {
      holders.addInBulk(lock, member.number);
    } else if (!mode.covers(recorded)) {
      member.grants.put(lock, Grant.of(token, recorded, mode));
    }
  }

  /** Records the write grant of an object that the node has just made. */
  void claimNew(Member member, long lock) {
    for (int number : holders.numbers(lock)) {
      if (holder(number).life == Member.Life.EXPIRED) {
        lower(holder(number), lock, Mode.NONE);
      }
    }
    if (isHeldAgainst(member, lock, Mode.WRITE)) {
      throw new MalformedException("it claims a lock that another node has");
    }
    member.grants.put(lock, Grant.of(0, Mode.WRITE, Mode.WRITE));
    holders.add(lock, member.number);
    reconsider(lock);
  }

  /** Takes back what was not claimed. The member is welcomed, and all its batches are saved. */
  void endCheckIn(Member member) {
    LongArrayList unclaimed = new LongArrayList();
    for (Long2LongMap.Entry entry : Long2LongMaps.fastIterable(member.grants)) {
      if (Grant.keep(entry.getLongValue()) != Grant.mode(entry.getLongValue())) {
        unclaimed.add(entry.getLongKey());
      }
    }
    for (long lock : unclaimed.toLongArray()) {
      lower(member, lock, Grant.keep(member.grants.get(lock)));
      serve(lock);
    }
    reconsiderHeldBy(member);
  }

  /**
   * Takes back the grants of a member whose expiry is saved: those that are awaited now, any other
   * when it is asked for, and the rest a little on each tick.
   */
  void reclaim(Member member) {
    reconsiderHeldBy(member);
    estates.add(
        new Estate(member, LongArrayList.wrap(member.grants.keySet().toLongArray()).iterator()));
  }

  void tick() {
    for (int left = RECLAIMS_PER_TICK; left > 0 && !estates.isEmpty(); left--) {
      Estate estate = estates.getFirst();
      if (estate.locks().hasNext()) {
        long lock = estate.locks().nextLong();
        lower(estate.member(), lock, Mode.NONE);
        serve(lock);
      } else {
        members.remove(estates.removeFirst().member().number);
      }
    }
  }

  private void reconsiderHeldBy(Member member) {
    for (long lock : queues.keySet().toLongArray()) {
      if (member.grants.containsKey(lock)) {
        reconsider(lock);
      }
    }
  }

  /** Serves a lock again, after a change to a holder that earlier recalls could not reach. */
  private void reconsider(long lock) {
    ArrayDeque<Request> queue = queues.get(lock);
    if (queue != null) {
      queue.getFirst().recallsSent = false;
      serve(lock);
    }
  }

  private void serve(long lock) {
    ArrayDeque<Request> queue = queues.get(lock);
    if (queue == null) {
      return;
    }
    while (!queue.isEmpty()) {
      Request head = queue.getFirst();
      if (!head.recallsSent && !head.isLender && isHeldAgainst(head.member, lock, head.mode)) {
        head.recallsSent = true;
        recallFromOthers(head.member, lock, head.mode.leaves());
        queue.forEach(request -> askHolders(lock, request));
      }
      if (!mayGrant(head.member, lock, head.mode)) {
        return;
      }
      queue.removeFirst();
      head.member.requests.remove(lock);
      grant(head.member, lock, head.mode, head.wants);
      if (!head.isLender) {
        meters.grantedAfterWait(lock, head.queuedNanos);
      }
      if (!queue.isEmpty() && queue.getFirst().isLender) {
        feed(head.member).lent(lock);
      }
    }
    queues.remove(lock);
  }

  private boolean mayGrant(Member member, long lock, Mode mode) {
    return !isHeldAgainst(member, lock, mode)
        && !ridingReturns.containsKey(lock)
        && (vouchedFor == null || vouchedFor.contains(lock));
  }

  private boolean isHeldAgainst(Member member, long lock, Mode mode) {
    int sole = holders.sole(lock);
    if (sole == IdIndex.NONE || sole == member.number) {
      return false;
    }
    if (mode == Mode.WRITE) {
      return true;
    }
    if (sole != IdIndex.SEVERAL) {
      return writes(sole, lock);
    }
    // Several holders need not be readers: a node that rejoins may claim what its old self has.
    for (int number : holders.numbers(lock)) {
      if (number != member.number && writes(number, lock)) {
        return true;
      }
    }
    return false;
  }

  private boolean writes(int number, long lock) {
    return Grant.mode(holder(number).grants.get(lock)) == Mode.WRITE;
  }

  private void grant(Member member, long lock, Mode mode, List<Want> wants) {
    long token = tokens.getAsLong();
    member.grants.put(lock, Grant.of(token, mode, mode));
    holders.add(lock, member.number);
    counters.grants++;
    feed(member).grant(lock, mode, token, wants);
  }

  private void recallFromOthers(Member waiter, long lock, Mode keep) {
    for (int number : holders.numbers(lock)) {
      Member holder = holder(number);
      long grant = holder.grants.get(lock);
      if (holder.life == Member.Life.EXPIRED) {
        lower(holder, lock, Mode.NONE);
      } else if (number != waiter.number
          && holder.feed != null
          && !keep.covers(Grant.keep(grant))) {
        holder.grants.put(lock, Grant.keeping(grant, keep));
        counters.recalls++;
        holder.feed.recall(lock, keep);
      }
    }
  }

  private void lower(Member member, long lock, Mode mode) {
    long grant = member.grants.get(lock);
    if (vouchedFor != null && Grant.mode(grant) == Mode.WRITE) {
      vouchedFor.add(lock);
    }
    if (mode == Mode.NONE) {
      member.grants.remove(lock);
      holders.remove(lock, member.number);
    } else {
      member.grants.put(lock, Grant.lowered(grant, mode));
    }
  }

  private Member holder(int number) {
    return Objects.requireNonNull(members.get(number));
  }

  /** Only a welcomed member has requests: they are forgotten when its connection goes. */
  private static Feed feed(Member member) {
    return Objects.requireNonNull(member.feed);
  }
}
