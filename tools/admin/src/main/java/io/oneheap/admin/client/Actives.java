package io.oneheap.admin.client;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.operator.Request;
import io.oneheap.transport.Security;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Links to the actives of a heap's stripes, each opened when it is first needed. The exceptions'
 * messages are fit to show.
 */
public final class Actives implements Closeable {
  /** A server hangs up on a caller that has been silent for twice as long. */
  private static final long MAX_IDLE_NANOS = 5_000_000_000L;

  private static final int OPEN_QUESTIONS = 32;

  private static final long MOST_REPEAT_NANOS = 20_000_000_000L;
  private static final long REPEAT_PAUSE_NANOS = 20_000_000;
  private static final String MOVING =
      "Objects have moved between stripes. Try again once that has ended.";

  private record UsedLink(OperatorLink link, long usedNanos) {}

  private final List<Optional<Address>> addresses;
  private final Security security;
  private final Duration limit;
  private final Map<Integer, UsedLink> links = new HashMap<>();

  private @Nullable Placement placement;

  /**
   * Opens nothing yet.
   *
   * @param addresses each stripe's active, if it has one
   * @param limit the time for all the questions on one link
   */
  public Actives(List<Optional<Address>> addresses, Security security, Duration limit) {
    this.addresses = addresses;
    this.security = security;
    this.limit = limit;
  }

  public int stripes() {
    return addresses.size();
  }

  /** Returns the stripes that have an active. */
  public List<Integer> serving() {
    return IntStream.range(0, stripes()).filter(i -> addresses.get(i).isPresent()).boxed().toList();
  }

  /** Asks the stripe that owns an object or a lock. */
  public <T> T askOwner(long id, Request<T> request) throws IOException {
    return ask(ownerOf(id), request);
  }

  /** Does {@link #askOwner} for many ids, with a few dozen questions in each round trip. */
  public <T> Map<Long, T> askOwners(List<Long> ids, LongFunction<Request<T>> request)
      throws IOException {
    Map<Long, T> results = new HashMap<>();
    for (int from = 0; from < ids.size(); from += OPEN_QUESTIONS) {
      Map<Integer, List<Long>> byStripe = new HashMap<>();
      for (long id : ids.subList(from, Math.min(ids.size(), from + OPEN_QUESTIONS))) {
        byStripe.computeIfAbsent(ownerOf(id), stripe -> new ArrayList<>()).add(id);
      }
      for (var own : byStripe.entrySet()) {
        results.putAll(onLink(own.getKey(), link -> askAll(link, own.getValue(), request)));
      }
    }
    return results;
  }

  private <T> Map<Long, T> askAll(
      OperatorLink link, List<Long> ids, LongFunction<Request<T>> request) throws IOException {
    List<OperatorLink.Pending<T>> pending = new ArrayList<>();
    for (long id : ids) {
      pending.add(link.begin(request.apply(id), limit));
    }
    Map<Long, T> results = new HashMap<>();
    for (int i = 0; i < ids.size(); i++) {
      results.put(ids.get(i), pending.get(i).await());
    }
    return results;
  }

  /** Returns the stripe that owns an id, or else one that may but has no active. */
  public int ownerOf(long id) throws IOException {
    if (stripes() == 1) {
      return 0;
    }
    for (int stripe = 0; stripe < stripes(); stripe++) {
      if (placement().owns(stripe, id)) {
        return stripe;
      }
    }
    int absent = addresses.indexOf(Optional.<Address>empty());
    if (absent < 0) {
      throw new IOException("Partition " + Ids.partition(id) + " is moving. Try again.");
    }
    return absent;
  }

  /** Throws unless each active still serves, and nothing has moved since they were first asked. */
  public void requireNoMove() throws IOException {
    if (hasMoved()) {
      throw new IOException(MOVING);
    }
  }

  /**
   * Repeats some reading until no partition has moved meanwhile, since a stripe answers for one
   * that has left as if it were empty. The same goes for whatever it throws. It must print nothing.
   */
  public <T> T betweenMoves(Reading<T> reading) throws IOException {
    for (long start = System.nanoTime(); System.nanoTime() - start < MOST_REPEAT_NANOS; ) {
      placement = new Placement(this);
      try {
        T result = reading.run();
        if (!hasMoved()) {
          return result;
        }
      } catch (IOException | RuntimeException e) {
        if (!hasMoved()) {
          throw e;
        }
      }
      LockSupport.parkNanos(REPEAT_PAUSE_NANOS);
    }
    throw new IOException(MOVING);
  }

  /** Something that reads the heap. */
  @FunctionalInterface
  public interface Reading<T> {
    T run() throws IOException;
  }

  private boolean hasMoved() throws IOException {
    return !placement().lastsUntil(new Placement(this));
  }

  private Placement placement() throws IOException {
    if (placement == null) {
      placement = new Placement(this);
    }
    return placement;
  }

  public <T> T ask(int stripe, Request<T> request) throws IOException {
    return onLink(stripe, link -> link.ask(request));
  }

  /** The same as {@link #ask}, but the link's time starts afresh. */
  public <T> T askInOwnTime(int stripe, Request<T> request) throws IOException {
    return onLink(stripe, link -> link.begin(request, limit).await());
  }

  private <T> T onLink(int stripe, Work<OperatorLink, T> work) throws IOException {
    return use(stripe, address -> work.with(link(stripe, address)));
  }

  private OperatorLink link(int stripe, Address address) throws IOException {
    UsedLink last = links.remove(stripe);
    if (last != null && System.nanoTime() - last.usedNanos() > MAX_IDLE_NANOS) {
      last.link().close();
      last = null;
    }
    OperatorLink link = last == null ? OperatorLink.open(address, security, limit) : last.link();
    links.put(stripe, new UsedLink(link, System.nanoTime()));
    return link;
  }

  /** Does some work on a link of its own, for answers that may come late. */
  public <T> T apart(int stripe, Duration ownLimit, Work<OperatorLink, T> work) throws IOException {
    return use(
        stripe,
        address -> {
          try (OperatorLink link = OperatorLink.open(address, security, ownLimit)) {
            return work.with(link);
          }
        });
  }

  /** Something that asks a server. */
  @FunctionalInterface
  public interface Work<A, T> {
    T with(A argument) throws IOException;
  }

  private <T> T use(int stripe, Work<Address, T> work) throws IOException {
    Address address =
        addresses
            .get(stripe)
            .orElseThrow(
                () -> new IOException("This needs stripe " + stripe + ", which has no active."));
    try {
      return work.with(address);
    } catch (IOException e) {
      throw new IOException("The active, " + address + ", stopped answering: " + e.getMessage(), e);
    }
  }

  @Override
  public void close() throws IOException {
    for (UsedLink used : links.values()) {
      used.link().close();
    }
  }
}
