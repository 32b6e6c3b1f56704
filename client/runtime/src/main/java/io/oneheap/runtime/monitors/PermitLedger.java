package io.oneheap.runtime.monitors;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.oneheap.BatchRefusedException;
import io.oneheap.HeapException;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Failures;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.sharing.Shared;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The count of a leased semaphore, and what each {@link PermitAccount} holds of it. All its work is
 * apart from the caller's batch. Thread-safe. Not for programs.
 *
 * <p>An account knows what its node holds, and the ledger never shows less than the program has. A
 * failed save may leave it showing more, until a thread of this class puts that right.
 */
public final class PermitLedger {
  private static final long ROUND_NANOS = MILLISECONDS.toNanos(500);

  // The slots are the count, and then lines. A line that holds nothing is free for any account.
  private static final int COUNT = 0;
  private static final int FIRST_LINE = 1;
  private static final int LOCK = 0;
  private static final int HELD = 1;
  private static final int LINE_SLOTS = 2;

  /** Some permits that were taken under one lease. */
  public static final class Permits {
    private final PermitAccount account;
    private final int count;

    private Permits(PermitAccount account, int count) {
      this.account = account;
      this.count = count;
    }

    public int count() {
      return count;
    }

    public Permits part(int smaller) {
      return new Permits(account, smaller);
    }
  }

  private final Node node = Shared.node();
  private final Handle ledger;
  private final String name;
  private final Thread keeper;

  /** This node's, oldest first. All but the last have ended. */
  private final List<PermitAccount> accounts = new CopyOnWriteArrayList<>();

  public PermitLedger(Handle ledger, String name) {
    this.ledger = ledger;
    this.name = name;
    keeper = node.health().lastingThread("oneheap-permits-" + name, this::keep);
  }

  public void start() {
    keeper.start();
  }

  /** Also frees the permits of every node that is gone. */
  public void setCount(int count) {
    locked((strand, lines) -> setIfOther(strand, lines, COUNT, count));
    otherHolders(latest(node.newStrand())).forEach(this::clearIfEnded);
  }

  /** It is negative while more are held than a lowered count allows. */
  public int available() {
    Slots lines = Apart.run(node.newStrand(), this::latest);
    return lines == null ? Integer.MIN_VALUE : available(lines);
  }

  /**
   * Takes as many as {@code wanted} makes of those that are available. Returns null if there are
   * too few, or a timed call gives up.
   */
  public @Nullable Permits take(IntUnaryOperator wanted) {
    Slots cached = ledger.clean();
    if (cached != null && isTooFew(available(cached), wanted) && isTooFew(available(), wanted)) {
      return null; // Nodes that keep finding none can all keep a read grant.
    }
    Taking taking = new Taking(wanted);
    Integer taken = null;
    try {
      Strand strand = node.newStrand();
      taken = Apart.run(strand, taking::run);
      node.strand().readView().raiseFloor(strand.readView().floor());
      node.strand().readView().renew();
    } finally {
      if (taken == null) {
        taking.undo();
      }
    }
    return taken == null || taking.charged == null ? null : new Permits(taking.charged, taken);
  }

  private static boolean isTooFew(int available, IntUnaryOperator wanted) {
    return available < wanted.applyAsInt(available);
  }

  private final class Taking {
    private final IntUnaryOperator wanted;
    private @Nullable PermitAccount charged;
    private int permits = -1;

    Taking(IntUnaryOperator wanted) {
      this.wanted = wanted;
    }

    /** Returns -1 if it takes nothing. */
    int run(Strand strand) {
      locked(strand, this::charge);
      return permits;
    }

    /** If the lease ends after the account is checked, the ledger's lock and this batch go too. */
    private void charge(Strand strand, Slots lines) {
      PermitAccount account = isTooFew(available(lines), wanted) ? null : liveOrNewAccount();
      if (account != null) {
        permits = wanted.applyAsInt(available(lines));
        account.add(permits);
        charged = account;
        write(strand, lines, account.lock.id(), account.held());
      }
    }

    void undo() {
      if (charged != null) {
        charged.remove(permits);
      }
    }
  }

  /**
   * Gives permits back. Throws, and fails the thread's section, if any of them has ended with a
   * lease, or may have. The keeper saves what this could not.
   */
  public void giveBack(int permits, List<Permits> known) {
    List<PermitAccount> debited = debit(permits, known);
    HeapException failure = null;
    try {
      if (!debited.stream().allMatch(PermitAccount::hasEnded)) {
        locked(this::settle);
      }
    } catch (HeapException e) {
      failure = e;
    }
    if (debited.stream().anyMatch(PermitAccount::hasEnded)) {
      throw node.fail(node.strand(), Failures.permitsLost(name));
    } else if (failure != null && !(failure instanceof BatchRefusedException)) {
      throw node.fail(node.strand(), unconfirmed(failure)); // A refusal shows that the lease lasts.
    }
  }

  private HeapException unconfirmed(HeapException cause) {
    HeapException told =
        new OutcomeUnknownException(
            ("No server has confirmed the release of permits of \"%s\". This node's lease may have"
                    + " ended while it held them, and other nodes may have had them since. They need"
                    + " no further release. Look before repeating the work.")
                .formatted(name));
    told.initCause(cause);
    return told;
  }

  /** Counts this node's permits, with those that it has lost. */
  public long held() {
    return accounts.stream().mapToLong(PermitAccount::held).sum();
  }

  /** After the known ones it takes the oldest, so that no live permit goes for a lost one. */
  private synchronized List<PermitAccount> debit(int permits, List<Permits> known) {
    long held = held();
    if (permits > held) {
      throw new IllegalStateException(
          ("Cannot release %d of the permits \"%s\", since this node holds %d. Release them on the"
                  + " node that acquired them, and change their count with Heap.permits.")
              .formatted(permits, name, held));
    }
    List<PermitAccount> debited = new ArrayList<>();
    int left = permits;
    List<Permits> inOrder = new ArrayList<>(known);
    accounts.forEach(account -> inOrder.add(new Permits(account, permits)));
    for (Permits each : inOrder) {
      int removed = each.account.remove(Math.min(left, each.count));
      if (removed > 0) {
        debited.add(each.account);
        left -= removed;
      }
    }
    return debited;
  }

  private @Nullable PermitAccount liveAccount() {
    return accounts.stream().filter(account -> !account.hasEnded()).findAny().orElse(null);
  }

  /** Needs the ledger's lock. */
  private @Nullable PermitAccount liveOrNewAccount() {
    PermitAccount account = liveAccount();
    if (account == null) {
      account = new PermitAccount(ledger, name);
      if (!account.open(keeper)) {
        return null;
      }
      accounts.add(account);
    }
    return account;
  }

  private void settle(Strand strand, Slots lines) {
    PermitAccount account = liveAccount();
    if (account != null) {
      write(strand, lines, account.lock.id(), account.held());
    }
  }

  @SuppressWarnings("EmptyCatch")
  private void keep() {
    while (!node.health().hasLeft()) {
      try {
        makeRound();
      } catch (HeapException e) {
        // The next round tries again.
      }
      LockSupport.parkNanos(ROUND_NANOS);
    }
  }

  /**
   * Each node looks only as far as the next live holder, so a round costs no more with more nodes.
   */
  private void makeRound() {
    for (PermitAccount account : List.copyOf(accounts)) {
      if (account.hasEnded()) {
        account.close();
        if (account.held() == 0) {
          accounts.remove(account);
        }
      }
    }
    Slots lines = node.read(node.newStrand(), ledger);
    PermitAccount own = liveAccount();
    if (own != null && number(lines, lineOf(lines, own.lock.id()) + HELD) > own.held()) {
      locked(this::settle);
    }
    for (long holder : otherHolders(lines)) {
      if (!clearIfEnded(holder)) {
        return;
      }
    }
  }

  /** Returns their locks, in a ring that starts after this node's. */
  private List<Long> otherHolders(Slots lines) {
    PermitAccount account = liveAccount();
    long own = account == null ? 0 : account.lock.id();
    List<Long> locks = new ArrayList<>();
    for (int line = FIRST_LINE; line < lines.length(); line += LINE_SLOTS) {
      if (number(lines, line + HELD) > 0 && number(lines, line + LOCK) != own) {
        locks.add(number(lines, line + LOCK));
      }
    }
    locks.sort((one, other) -> Long.compareUnsigned(one - own, other - own));
    return locks;
  }

  private boolean clearIfEnded(long lock) {
    boolean hasEnded =
        Apart.<RuntimeException>pass(node.handle(lock), Mode.READ, HeapLock.unlessUsed());
    if (hasEnded) {
      locked((strand, lines) -> write(strand, lines, lock, 0));
    }
    return hasEnded;
  }

  private Slots latest(Strand strand) {
    return Unwinding.locked(node, strand, ledger, Mode.READ, () -> node.read(strand, ledger));
  }

  private void locked(BiConsumer<Strand, Slots> change) {
    locked(node.newStrand(), change);
  }

  private void locked(Strand strand, BiConsumer<Strand, Slots> change) {
    Unwinding.locked(
        node,
        strand,
        ledger,
        Mode.WRITE,
        () -> {
          change.accept(strand, node.read(strand, ledger));
          return true;
        });
  }

  private void write(Strand strand, Slots lines, long lock, int held) {
    int line = lineOf(lines, lock);
    if (held > 0) {
      setIfOther(strand, lines, line + LOCK, lock);
    }
    setIfOther(strand, lines, line + HELD, held);
  }

  private void setIfOther(Strand strand, Slots lines, int slot, long value) {
    if (number(lines, slot) != value) {
      node.set(strand, ledger, slot, value);
    }
  }

  private static int available(Slots lines) {
    long left = number(lines, COUNT);
    for (int line = FIRST_LINE; line < lines.length(); line += LINE_SLOTS) {
      left -= number(lines, line + HELD);
    }
    return (int) left;
  }

  /** Returns an account's line, or else a free one. */
  private static int lineOf(Slots lines, long lock) {
    int free = lines.length();
    for (int line = FIRST_LINE; line < lines.length(); line += LINE_SLOTS) {
      if (number(lines, line + LOCK) == lock) {
        return line;
      } else if (number(lines, line + HELD) == 0) {
        free = line;
      }
    }
    return free;
  }

  private static long number(Slots lines, int slot) {
    return lines.get(slot) instanceof Long number ? number : 0;
  }
}
