package io.oneheap.stripe.warmup;

import static io.oneheap.stripe.warmup.SampleData.HOT_ITEMS;
import static io.oneheap.stripe.warmup.SampleData.ITEMS;
import static io.oneheap.stripe.warmup.SampleData.PARTS;
import static io.oneheap.stripe.warmup.SampleData.head;

import io.oneheap.protocol.Answers;
import io.oneheap.protocol.Exposures;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.KeptRuns;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Origin;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Part;
import io.oneheap.protocol.Participant;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Refusal;
import io.oneheap.protocol.RunFilter;
import io.oneheap.protocol.Shipment;
import io.oneheap.protocol.Values;
import io.oneheap.protocol.Want;
import io.oneheap.protocol.message.ActiveClock;
import io.oneheap.protocol.message.CheckIn;
import io.oneheap.protocol.message.Greeting;
import io.oneheap.protocol.message.Role;
import io.oneheap.protocol.message.ToNodeCodec;
import io.oneheap.protocol.message.ToStripeCodec;
import io.oneheap.protocol.net.Connection;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends the messages that a busy node sends most, in about their usual mix. It keeps just enough
 * state for the stripe to accept them: no objects, only their stamps.
 */
final class SyntheticNode extends QuietNode implements Connection.Listener {
  static final int COUNT = 4;
  private static final int CALLS_PER_CONFIRMATION = 64;

  /** Enough for the tables of grants to grow and split. */
  private static final int IDLE_ITEMS = 10_000;

  /** As long as a real token. */
  private static final long IDLE_TOKEN = 1L << 55;

  private final int index;
  private final boolean sendsParts;
  private final RandomGenerator random;
  private final SampleData data;

  /** The token of each write grant, by lock. */
  private final Long2LongOpenHashMap tokens = new Long2LongOpenHashMap();

  private final Long2LongOpenHashMap stamps = new Long2LongOpenHashMap();
  private final LongOpenHashSet followed = new LongOpenHashSet();
  private final BitSet requested = new BitSet();
  private final Queue<Runnable> latestBatches = new ArrayDeque<>();

  private @Nullable ToStripeCodec stripe;
  private boolean checkingIn;
  private boolean welcomed;
  private boolean areCopiesKept;
  private long welcomes;
  private long through;
  private long lastBatch;
  private long confirmed;
  private long lastCall;
  private long savedBatches;
  private long savedParts;

  SyntheticNode(int index, boolean sendsParts, RandomGenerator random) {
    this.sendsParts = sendsParts;
    this.index = index;
    this.random = random;
    this.data = new SampleData(random);
    stamps.defaultReturnValue(Want.NO_COPY);
  }

  long savedBatches() {
    return savedBatches;
  }

  long savedParts() {
    return savedParts;
  }

  /** Makes a few requests, and sends all that it has to say. */
  void work() {
    for (int left = welcomed ? random.nextInt(16) : 0; left > 0; left--) {
      request();
    }
    if (stripe != null) {
      stripe.flush();
    }
  }

  private void request() {
    int home = random.nextInt(ITEMS / COUNT) * COUNT + index;
    switch (random.nextInt(32)) {
      case 0, 1, 2 -> use(random.nextInt(ITEMS));
      case 3, 4 -> call(random.nextInt(HOT_ITEMS));
      case 5 -> use(random.nextInt(HOT_ITEMS));
      case 6 -> read(random.nextInt(ITEMS));
      case 7 -> keepUp(home);
      default -> use(home);
    }
  }

  private void use(int item) {
    if (tokens.containsKey(head(item))) {
      read(item);
      boolean asPart = sendsParts && random.nextInt(4) == 0;
      publish(data.change(item), head(item), asPart ? nextPart(head(item)) : null);
    } else if (!requested.get(item)) {
      requested.set(item);
      if (random.nextBoolean()) {
        stripe().guess(SampleData.bucket(item));
      }
      stripe().acquire(head(item), Mode.WRITE, wants(item));
    }
  }

  private void read(int item) {
    if (!followed.contains(head(item))) {
      long bucket = SampleData.bucket(item);
      boolean known = stamps.containsKey(head(item));
      stripe().fetch(known ? wants(item) : List.of(new Want(bucket, stamps.get(bucket))));
    }
  }

  private List<Want> wants(int item) {
    List<Want> wants = new ArrayList<>();
    for (int part = 0; part < (stamps.containsKey(head(item)) ? PARTS : 1); part++) {
      long id = SampleData.part(item, part);
      if (!followed.contains(id)) {
        wants.add(new Want(id, stamps.get(id)));
      }
    }
    return wants;
  }

  private void call(int item) {
    int home = random.nextInt(ITEMS / COUNT) * COUNT + index;
    Output drafts = data.change(home);
    Shipment shipment =
        new Shipment(
            new Origin(through, List.of()),
            0,
            List.of(new Shipment.HeldLock(head(home), Mode.WRITE, 1)),
            List.of(new Want(head(home), stamps.get(head(home)))),
            List.of(new Premises.Base(head(home), through, Premises.Scope.FIELDS, 0)),
            drafts.toInput());
    stripe().offer(head(item), ++lastCall, List.of(), shipment, parcel());
    if (lastCall % CALLS_PER_CONFIRMATION == 0 && lastCall > CALLS_PER_CONFIRMATION) {
      stripe().confirmCalls(lastCall - CALLS_PER_CONFIRMATION, new long[0]);
    }
  }

  private Input parcel() {
    Output parcel = new Output();
    Values.write(parcel, random.nextInt());
    return parcel.toInput();
  }

  /** Sends one of the rarer messages. */
  private void keepUp(int item) {
    switch (random.nextInt(8)) {
      case 0 -> stripe().renew(through);
      case 1 -> stripe().ping();
      case 2 -> stripe().subscribe(head(random.nextInt(HOT_ITEMS)), 2);
      case 3 -> stripe().fetchAt(1, through, new long[] {head(item)});
      case 4 -> publish(data.put(new Output(), item), 0);
      case 5 -> stripe().acquire(SampleData.bucket(random.nextInt(ITEMS)), Mode.READ, List.of());
      default -> evict(random.nextInt(ITEMS));
    }
  }

  private void evict(int item) {
    long[] ids = IntStream.range(0, PARTS).mapToLong(part -> SampleData.part(item, part)).toArray();
    stripe().drop(ids);
    for (long id : ids) {
      stamps.remove(id);
    }
  }

  /** The second stripe never gets its part. It only answers, if the first comes to ask. */
  private Part nextPart(long lock) {
    List<Participant> participants =
        List.of(
            new Participant(0, index + 1L, lastBatch + 1),
            new Participant(1, index + 1L, lastBatch + 1));
    return new Part(participants, List.of(lock), List.of(), confirmed);
  }

  private void publish(Output changes, long based) {
    publish(changes, based, null);
  }

  /** {@code based} is the object whose version the changes rely on, or 0. */
  private void publish(Output changes, long based, @Nullable Part part) {
    boolean depends = lastBatch > confirmed && random.nextInt(16) == 0;
    Premises premises =
        new Premises(
            depends ? List.of(lastBatch) : List.of(),
            based == 0
                ? List.of()
                : List.of(new Premises.Base(based, through, Premises.Scope.FIELDS, 0)),
            based == 0 ? List.of() : List.of(based),
            List.of());
    long number = ++lastBatch;
    long confirmedThen = confirmed;
    Runnable send =
        part == null
            ? () -> stripe().batch(number, confirmedThen, premises, changes.toInput())
            : () -> stripe().part(number, confirmedThen, part, premises, changes.toInput());
    send.run();
    latestBatches.add(send);
    while (latestBatches.size() > lastBatch - confirmed) {
      latestBatches.remove();
    }
  }

  private void giveBack(long lock) {
    long afterBatch = lastBatch > confirmed && random.nextBoolean() ? lastBatch : 0;
    stripe().giveBack(lock, tokens.remove(lock), Mode.NONE, afterBatch, through, Exposures.NONE);
  }

  private ToStripeCodec stripe() {
    return Objects.requireNonNull(stripe);
  }

  @Override
  public void opened(Connection connection) {
    connection.send(Greeting.NODE.frame());
    stripe = new ToStripeCodec(connection);
    checkingIn = false;
  }

  @Override
  public void received(Connection connection, byte[] frame) {
    for (Input in = new Input(frame); in.hasRemaining(); ) {
      ToNodeCodec.read(in, this);
    }
  }

  @Override
  public void closed(Connection connection) {
    stripe = null;
    welcomed = false;
  }

  @Override
  public void role(Role role) {
    if (role.active() && !checkingIn) {
      checkingIn = true;
      stripe()
          .checkIn(
              new CheckIn(role.view(), index + 1L, welcomes == 0, welcomes + 1, through, 0, 0, ""));
      tokens.forEach((lock, token) -> stripe().claim(lock, Mode.WRITE, token));
      claimIdleGrants();
      keepCopies();
      latestBatches.forEach(Runnable::run);
      stripe().checkedIn();
    }
  }

  /** They are nearly all of a real check-in. No request is for these locks. */
  private void claimIdleGrants() {
    for (int i = 0; i < IDLE_ITEMS; i++) {
      int item = ITEMS + i * COUNT + index;
      stripe().claim(SampleData.bucket(item), Mode.READ, IDLE_TOKEN);
      if (i % 2 == 0) {
        stripe().claim(head(item), Mode.WRITE, i % 8 == 0 ? 0 : IDLE_TOKEN);
      }
      if (i % 16 == 0) { // Other nodes have looked up this key too.
        stripe()
            .claim(SampleData.bucket(item - index + random.nextInt(COUNT)), Mode.READ, IDLE_TOKEN);
      }
    }
  }

  private void keepCopies() {
    areCopiesKept = false;
    RunFilter filter = new RunFilter(followed.size());
    followed.forEach(filter::add);
    stripe().keepUnnamed(through, filter);
  }

  @Override
  public void nameCopies() {
    KeptRuns runs = new KeptRuns(stripe()::keep);
    for (long id : followed.longStream().sorted().toArray()) {
      long lock = Ids.isBucket(id) ? KeptRuns.NO_LOCK : head(SampleData.itemOf(id));
      runs.add(id, sendsParts && tokens.containsKey(lock) ? lock : KeptRuns.NO_LOCK);
    }
    runs.flush();
    stripe().named(true);
  }

  @Override
  public void kept() {
    areCopiesKept = true;
  }

  @Override
  public void welcome(long last, long leaseNanos, long stamp, ActiveClock activeClock) {
    welcomed = true;
    confirmed = last;
    through = stamp;
    if (!areCopiesKept) {
      followed.clear();
    }
    requested.clear();
    if (welcomes++ == 0) {
      for (int item = index; item < ITEMS; item += COUNT) {
        publish(data.create(item), 0);
      }
    }
  }

  @Override
  public void era(long era) {}

  @Override
  public void rejected(String reason) {
    throw new IllegalStateException(reason);
  }

  @Override
  public void expired(long last, long stamp) {
    throw new IllegalStateException("A synthetic node has expired");
  }

  @Override
  public void saved(long number, long stamp) {
    confirmed = number;
    through = stamp;
    savedBatches++;
  }

  @Override
  public void prepared(long number, long vote) {
    confirmed = Math.max(confirmed, number);
    stripe().outcome(number, vote + random.nextInt(2));
  }

  @Override
  public void decided(long number, long stamp) {
    savedParts += welcomed && stamp != Part.ABORTED ? 1 : 0;
  }

  @Override
  public void refused(long number, Refusal reason) {
    confirmed = Math.max(confirmed, number);
  }

  @Override
  public void grant(long lock, Mode mode, long token, long stamp, Exposures exposed) {
    if (mode == Mode.READ) {
      if (random.nextBoolean()) {
        stripe().giveBack(lock, token, Mode.NONE, 0, stamp, Exposures.NONE);
      }
      return;
    }
    tokens.put(lock, token);
    requested.clear(SampleData.itemOf(lock));
    publish(data.change(SampleData.itemOf(lock)), lock);
  }

  @Override
  public void recall(long lock, Mode keep) {
    if (tokens.containsKey(lock) && keep != Mode.WRITE) {
      int item = SampleData.itemOf(lock);
      if (item % COUNT == index) {
        stripe().lend(lock, List.of(new Want(lock, stamps.get(lock))));
      }
      giveBack(lock);
    }
  }

  @Override
  public void recallIfIdle(long lock) {
    recall(lock, Mode.NONE);
  }

  @Override
  public void lent(long lock) {
    if (tokens.containsKey(lock)) {
      giveBack(lock);
    }
  }

  @Override
  public void through(long stamp) {
    through = stamp;
  }

  @Override
  public void copy(long id, long stamp, int type, int hash, Input body) {
    unchanged(id, stamp);
  }

  @Override
  public void unchanged(long id, long stamp) {
    stamps.put(id, stamp);
    followed.add(id);
  }

  @Override
  public void patch(long id, long fromStamp, Input changes) {
    unchanged(id, through);
  }

  @Override
  public void invalidate(long id) {
    followed.remove(id);
  }

  @Override
  public void serveShipped(long lock, long caller, long number, Shipment shipment, Input parcel) {
    serve(lock, caller, number, shipment.origin(), parcel);
  }

  @Override
  public void serve(long lock, long caller, long number, Origin origin, Input parcel) {
    if (tokens.containsKey(lock)) {
      Output answers = new Output();
      Answers.add(answers, caller, number, parcel);
      Output changes = data.change(SampleData.itemOf(lock));
      publish(Answers.before(answers.toInput(), changes.toInput()), lock);
    } else {
      stripe().decline(caller, number);
    }
  }

  @Override
  public void answered(long number, long stamp, Input parcel) {}

  @Override
  public void report(long cycle, int pieceIds, long gainBytes) {
    stripe().holds(cycle, new long[] {head(index)}, false);
  }
}
