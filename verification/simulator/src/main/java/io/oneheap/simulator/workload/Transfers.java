package io.oneheap.simulator.workload;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.object.Slots;
import io.oneheap.protocol.Ids;
import io.oneheap.simulator.cluster.SimulatedCluster;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.model.KnownBatch;
import io.oneheap.simulator.trace.Promise;
import io.oneheap.simulator.world.World;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The objects of shipped, nested sections, and the check that each takes effect once and whole.
 *
 * <p>A {@link Payer} locks a wallet and notes its transfer there, unpublished. It then offers a
 * section on a hot account. The body stores a new marker in the account, the wallet and perhaps a
 * ledger under a third lock, and notes the markers that it found. So in each object, the bodies
 * that took effect must form one chain.
 */
public final class Transfers {
  /**
   * They are buckets, which need no creation. Locks are taken, and stripes dealt, in this order.
   */
  public static final List<Long> WALLETS = List.of(bucket(1), bucket(2), bucket(3), bucket(4));

  public static final List<Long> ACCOUNTS = List.of(bucket(5), bucket(6));
  public static final long LEDGER = bucket(7);

  static final int MARKER_SLOT = 0;
  static final int TRANSFER_SLOT = 1;

  private static final int TRANSFERS_A_SECOND = 100;

  /** One transfer, however often its body runs. A wallet or inner lock of 0 is none. */
  public static final class Transfer {
    final int number;
    final long wallet;
    final long account;
    final long inner;
    boolean failed;
    @Nullable Body effect;

    /** A script's body does not end until this is cleared. */
    public boolean isHeldUp;

    /** A script sets this for a section that prints inside its inner lock. */
    public boolean prints;

    public boolean printsBeforeInnerLock;
    public boolean printsAfterInnerLock;

    /** A script has the holder undo the body. */
    public boolean isSentBack;

    Transfer(int number, long wallet, long account, long inner) {
      this.number = number;
      this.wallet = wallet;
      this.account = account;
      this.inner = inner;
    }

    public boolean tookEffect() {
      return effect != null;
    }

    @Override
    public String toString() {
      return "transfer " + number;
    }
  }

  /** One time that a transfer's body ran. */
  static final class Body {
    final Transfer transfer;
    final KnownBatch batch;

    /** By object, the body whose marker it replaced. */
    final Map<Long, Body> replaced = new LinkedHashMap<>();

    final Map<Long, Body> next = new HashMap<>();

    /** Whether it saw what its caller had written. */
    boolean sawDrafts = true;

    Body(Transfer transfer, KnownBatch batch) {
      this.transfer = transfer;
      this.batch = batch;
    }

    @Override
    public String toString() {
      return batch + " of " + transfer;
    }
  }

  private final SimulatedCluster cluster;
  private final Garden garden;
  private final Body origin;
  private final List<Transfer> transfers = new ArrayList<>();
  private final Map<String, Body> bodies = new HashMap<>();
  private final List<Payer> payers = new ArrayList<>();
  private long rushEndNanos;
  private boolean open;

  public Transfers(SimulatedCluster cluster, Garden garden) {
    this.cluster = cluster;
    this.garden = garden;
    this.origin = new Body(new Transfer(-1, 0, 0, 0), cluster.history.origin);
  }

  private static long bucket(long index) {
    return Ids.bucket((200 + index) << 40 | (index - 1));
  }

  /** The {@link Tills} must be open too, since their cashiers run the bodies. */
  public void open() {
    open = true;
  }

  boolean isOpen() {
    return open;
  }

  public void staff(SimulatedNode node) {
    for (long count = open ? cluster.world.between(1, 3) : 0; count > 0; count--) {
      payer(node).roam();
    }
  }

  public Payer payer(SimulatedNode node) {
    payers.add(new Payer(cluster, node, this, garden));
    return payers.get(payers.size() - 1);
  }

  public void rush(long nanos) {
    rushEndNanos = Math.max(rushEndNanos, cluster.world.nowNanos() + nanos);
    payers.forEach(Payer::rouse);
  }

  /** The budget grows with time, so that late faults also meet transfers. */
  boolean isRush() {
    long nowNanos = cluster.world.nowNanos();
    return nowNanos < rushEndNanos
        && transfers.size() < TRANSFERS_A_SECOND * nowNanos / World.SECOND;
  }

  public Transfer newTransfer(long wallet, long account, long inner) {
    transfers.add(new Transfer(transfers.size(), wallet, account, inner));
    return transfers.get(transfers.size() - 1);
  }

  Transfer transfer(int number) {
    return transfers.get(number);
  }

  Body newBody(Transfer transfer) {
    long[] marked =
        LongStream.of(transfer.account, transfer.wallet).filter(id -> id != 0).toArray();
    Body body = new Body(transfer, cluster.history.newBatch(marked));
    bodies.put(body.batch.marker, body);
    return body;
  }

  Body body(@Nullable Object marker) {
    return marker == null ? origin : requireNonNull(bodies.get(String.valueOf(marker)));
  }

  Body lastIn(Slots version) {
    return body(version.get(MARKER_SLOT));
  }

  /** Returns the last body that is known to have taken effect in an object. */
  Body lastKnownIn(long id) {
    Body last = origin;
    while (last.next.containsKey(id)) {
      last = last.next.get(id);
    }
    return last;
  }

  /** Checks that a reader of an object was shown {@code earlier}, or something after it. */
  void checkNotOlder(long id, Body shown, Body earlier) {
    Body body = shown;
    while (body != earlier && body != null) {
      body = body.replaced.get(id);
    }
    Promise.ACQUIRER_SEES_EARLIER_RELEASES.check(
        body != null, "%s was shown after %s took effect", shown, earlier);
  }

  /** Checks a wallet as its lock's holder first reads it. */
  void checkWhole(Slots wallet) {
    Body last = lastIn(wallet);
    Object noted = wallet.get(TRANSFER_SLOT);
    Promise.NEVER_NEW_THEN_OLD.check(
        Integer.valueOf(last.transfer.number).equals(noted == null ? -1 : noted),
        "a wallet has %s beside the note of transfer %s",
        last,
        noted);
  }

  /** A thread was told that the body took effect. Then all that it built on did too. */
  void tookEffect(Body last, Object witness) {
    for (ArrayDeque<Body> left = new ArrayDeque<>(List.of(last)); !left.isEmpty(); ) {
      Body body = left.remove();
      if (body != origin && body.transfer.effect != body) {
        link(body);
        left.addAll(body.replaced.values());
      }
    }
    cluster.history.saved(last.batch, witness.toString());
  }

  private static void link(Body body) {
    Transfer transfer = body.transfer;
    Promise.CALLED_ONCE.check(
        transfer.effect == null, "%s and %s took effect", transfer.effect, body);
    Promise.CALLED_ONCE.check(!transfer.failed, "%s threw, yet took effect", transfer);
    Promise.NEVER_NEW_THEN_OLD.check(body.sawDrafts, "%s missed what its caller had written", body);
    transfer.effect = body;
    body.replaced.forEach(
        (id, earlier) -> {
          Body rival = earlier.next.put(id, body);
          Promise.ONE_WRITER.check(
              rival == null, "%s and %s both replace %s", rival, body, earlier);
        });
  }

  void failed(Transfer transfer) {
    Promise.CALLED_ONCE.check(transfer.effect == null, "%s threw, yet took effect", transfer);
    transfer.failed = true;
  }

  /** With the faults healed, every payer is served, and no object has lost or gained a body. */
  public void audit() {
    if (!open) {
      return;
    }
    open = false;
    payers.removeIf(payer -> !payer.node.isAlive());
    payers.forEach(payer -> cluster.await("a payer", payer::isIdle));
    payers.forEach(Payer::makeLastTransfers);
    payers.forEach(payer -> cluster.await("a last transfer", payer::isIdle));
  }
}
