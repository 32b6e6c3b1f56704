package io.oneheap.stripe.commit;

import io.oneheap.protocol.Answers;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Part;
import io.oneheap.stripe.log.Records;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What is saved about delegated calls. A call's first answer in the log is its only one, and an
 * expired caller gets no more. So a body may run twice, but takes effect once.
 *
 * <p>A run over several stripes <i>claims</i> its calls when its part is prepared. From then on
 * only its outcome can answer them, even if a caller expires meanwhile.
 */
public final class SavedAnswers {
  private static final byte[] DECLINED = {};

  // The kinds of record about calls, and of entry in a snapshot.
  private static final int DECLINE = 0;
  private static final int CONFIRM = 1;
  private static final int FORGET = 2;
  private static final int ACCOUNT = 3;
  private static final int ANSWER = 4;
  private static final int CLAIM = 5;
  private static final int STAMP = 6;

  /** What has become of a call, as its holder sees it. */
  public enum Fate {
    /** It may yet be answered, or confirmed by the incarnation that made it. */
    OPEN,
    /** It is confirmed or forgotten, or never takes effect. */
    DONE,
    /** It took effect, and its caller has expired without confirming it. */
    ORPHANED
  }

  /** One incarnation's part in calls. */
  private static final class Account {
    /** It has the answer to every call up to this number, except those in {@link #open}. */
    long confirmed;

    LongSet open = LongSet.of();
    final Long2ObjectOpenHashMap<byte[]> unconfirmed = new Long2ObjectOpenHashMap<>();

    /** The stamps of the runs that have saved those answers. */
    final Long2LongOpenHashMap stamps = new Long2LongOpenHashMap(0);

    final LongSet claimed = new LongOpenHashSet(0);

    /** Its last run that was refused. Only runs depend on runs, so other batches ignore it. */
    long lastRefusedRun;

    boolean isConfirmed(long number) {
      return number <= confirmed && !open.contains(number);
    }

    boolean awaits(long number) {
      return !isConfirmed(number) && !unconfirmed.containsKey(number) && !claimed.contains(number);
    }
  }

  private final Roster roster;
  private final Long2ObjectLinkedOpenHashMap<Account> accounts =
      new Long2ObjectLinkedOpenHashMap<>();
  private final LongLinkedOpenHashSet forgotten = new LongLinkedOpenHashSet();

  SavedAnswers(Roster roster) {
    this.roster = roster;
  }

  public static void decline(Output record, long caller, long number) {
    Records.calls(record).writeByte(DECLINE).writeFixed(caller).writeVar(number);
  }

  public static void confirm(Output record, long caller, long through, long[] open) {
    Ids.writeAll(
        Records.calls(record).writeByte(CONFIRM).writeFixed(caller).writeVar(through), open);
  }

  public static void forget(Output record, long caller) {
    Records.calls(record).writeByte(FORGET).writeFixed(caller);
  }

  /** Applies a record, or a snapshot's chunk. {@code told} hears what a declined call came to. */
  void apply(Input in, Answers.Visitor told) {
    while (in.hasRemaining()) {
      int kind = in.readByte();
      long id = in.readFixed();
      switch (kind) {
        case DECLINE -> answer(id, in.readVar(), DECLINED, told);
        case CONFIRM -> readConfirmation(account(id), in);
        case FORGET -> forget(id);
        case ACCOUNT -> account(id).lastRefusedRun = in.readVar();
        case ANSWER -> account(id).unconfirmed.put(in.readVar(), copyOf(in.readSized()));
        case STAMP -> account(id).stamps.put(in.readVar(), in.readVar());
        case CLAIM -> account(id).claimed.add(in.readVar());
        default -> throw new IllegalStateException("A record of calls has the kind " + kind);
      }
    }
  }

  private static void readConfirmation(Account account, Input in) {
    account.confirmed = in.readVar();
    account.open = new LongOpenHashSet(Ids.readAll(in));
    account.unconfirmed.keySet().removeIf(account::isConfirmed);
    account.stamps.keySet().removeIf(account::isConfirmed);
  }

  /** Returns whether a run may take effect, as far as calls are concerned. */
  boolean admits(Records.Batch run) {
    boolean[] admitted = {
      run.dependsFrom() == 0 || account(run.incarnation()).lastRefusedRun < run.dependsFrom()
    };
    Answers.read(
        run.changes(),
        (caller, number, parcel) ->
            admitted[0] &= roster.isLive(caller) && account(caller).awaits(number));
    return admitted[0];
  }

  /** Saves a run's answers. A run that was refused declines its calls. */
  void settle(Records.Batch run, boolean saved, Answers.Visitor told) {
    if (!saved) {
      account(run.incarnation()).lastRefusedRun = run.number();
    } else {
      date(run, run.stamp());
    }
    Answers.read(
        run.changes(),
        (caller, number, parcel) ->
            answer(caller, number, saved ? copyOf(parcel) : DECLINED, told));
  }

  void claim(Records.Batch run) {
    Answers.read(run.changes(), (caller, number, parcel) -> account(caller).claimed.add(number));
  }

  /** Answers the calls that a run has claimed. An abort declines them. */
  void decide(Records.Batch run, long stamp, Answers.Visitor told) {
    boolean saved = stamp != Part.ABORTED;
    if (saved) {
      date(run, stamp);
    }
    Answers.read(
        run.changes(),
        (caller, number, parcel) -> {
          Account account = accounts.get(caller);
          byte[] answer = saved ? copyOf(parcel) : DECLINED;
          if (account == null || !account.claimed.remove(number)) {
            return; // Its caller is forgotten.
          } else if (roster.isLive(caller)) {
            answer(caller, number, answer, told);
          } else if (!account.isConfirmed(number)) {
            account.unconfirmed.put(number, answer);
          }
        });
  }

  private void date(Records.Batch run, long stamp) {
    Answers.read(
        run.changes(),
        (caller, number, parcel) -> {
          Account account = accounts.get(caller);
          if (account != null && !account.isConfirmed(number)) {
            account.stamps.put(number, stamp);
          }
        });
  }

  /** Returns the stamp of the run that saved a call's answer, or {@code otherwise}. */
  long stampOf(long caller, long number, long otherwise) {
    Account account = accounts.get(caller);
    return account == null ? otherwise : account.stamps.getOrDefault(number, otherwise);
  }

  private void answer(long caller, long number, byte[] parcel, Answers.Visitor told) {
    if (roster.isLive(caller)) {
      Account account = account(caller);
      if (!account.isConfirmed(number) && !account.claimed.contains(number)) {
        byte[] first = account.unconfirmed.putIfAbsent(number, parcel);
        told.answer(caller, number, new Input(first == null ? parcel : first));
      }
    }
  }

  /** An expired caller's answers stay, for when it comes back, until a record forgets them. */
  void expired(long caller) {
    Account account = accounts.get(caller);
    if (account != null && account.unconfirmed.isEmpty() && account.claimed.isEmpty()) {
      accounts.remove(caller);
    }
  }

  private void forget(long caller) {
    accounts.remove(caller);
    forgotten.add(caller);
    if (forgotten.size() > Roster.EXPIRED_KEPT) {
      forgotten.removeFirstLong();
    }
  }

  public boolean hasForgotten(long caller) {
    return forgotten.contains(caller);
  }

  public boolean keepsAny(long caller) {
    return accounts.containsKey(caller);
  }

  /** Returns whether a live caller may have yet to hear of a call that is answered or claimed. */
  public boolean anyIsUnheard() {
    return accounts.long2ObjectEntrySet().stream()
        .filter(each -> roster.isLive(each.getLongKey()))
        .map(each -> each.getValue())
        .anyMatch(account -> !account.unconfirmed.isEmpty() || !account.claimed.isEmpty());
  }

  /** Returns whether an answer is still kept that was saved by this stamp. */
  public boolean keepsAnyThrough(long stamp) {
    return accounts.values().stream()
        .anyMatch(account -> account.stamps.values().longStream().anyMatch(at -> at <= stamp));
  }

  public long[] expiredCallers() {
    return accounts.keySet().longStream().filter(id -> !roster.isLive(id)).toArray();
  }

  public void forEachOf(long caller, Answers.Visitor to) {
    Account account = accounts.get(caller);
    if (account != null) {
      account.unconfirmed.forEach((number, parcel) -> to.answer(caller, number, new Input(parcel)));
    }
  }

  public void forEachClaimed(long caller, LongConsumer to) {
    Account account = accounts.get(caller);
    if (account != null) {
      account.claimed.forEach(to);
    }
  }

  public boolean isClaimed(long caller, long number) {
    Account account = accounts.get(caller);
    return account != null && account.claimed.contains(number);
  }

  public Fate fateOf(long caller, long number) {
    Account account = accounts.get(caller);
    if (account != null && account.isConfirmed(number)) {
      return Fate.DONE;
    } else if (roster.isLive(caller) || isClaimed(caller, number)) {
      return Fate.OPEN;
    }
    Input answer = unconfirmed(caller, number);
    return answer != null && answer.hasRemaining() ? Fate.ORPHANED : Fate.DONE;
  }

  /** Returns a call's answer, if that is kept. */
  public @Nullable Input unconfirmed(long caller, long number) {
    Account account = accounts.get(caller);
    byte[] parcel = account == null ? null : account.unconfirmed.get(number);
    return parcel == null ? null : new Input(parcel);
  }

  /** Reports each id that an answer refers to. They are roots until their callers have them. */
  public void forEachReference(LongConsumer to) {
    for (long id : accounts.keySet()) {
      forEachOf(id, (caller, number, parcel) -> Answers.checkParcel(parcel, to));
    }
  }

  /** Writes each entry to whichever chunk {@code chunk} then gives. */
  void write(Supplier<Output> chunk) {
    for (long id : forgotten) {
      chunk.get().writeByte(FORGET).writeFixed(id);
    }
    accounts.forEach(
        (id, account) -> {
          Output out = chunk.get().writeByte(ACCOUNT).writeFixed(id);
          out.writeVar(account.lastRefusedRun).writeByte(CONFIRM).writeFixed(id);
          Ids.writeAll(out.writeVar(account.confirmed), account.open.toLongArray());
          for (long number : account.claimed) {
            chunk.get().writeByte(CLAIM).writeFixed(id).writeVar(number);
          }
          account.stamps.forEach(
              (number, stamp) ->
                  chunk.get().writeByte(STAMP).writeFixed(id).writeVar(number).writeVar(stamp));
          forEachOf(
              id,
              (caller, number, parcel) ->
                  Answers.add(chunk.get().writeByte(ANSWER), caller, number, parcel));
        });
  }

  private Account account(long id) {
    return accounts.computeIfAbsent(id, first -> new Account());
  }

  private static byte[] copyOf(Input parcel) {
    int from = parcel.position();
    return Arrays.copyOfRange(parcel.array(), from, from + parcel.remaining());
  }
}
