package io.oneheap.spring.socket;

import io.oneheap.spring.output.ResponseGate.Step;
import io.oneheap.spring.output.Senders;
import io.oneheap.spring.support.WeakIdentityMap;
import jakarta.websocket.Session;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Has a thread save before it sends on one of Jakarta's remote endpoints, in a container whose
 * frames cannot be held back. A task cannot save for its request, so it waits. Thread-safe.
 */
final class Remotes {
  private static final String REMEDY =
      " This container cannot hold a WebSocket's message back, so have the request call"
          + " response.flushBuffer() first.";

  /** Set while a message leaves that has followed its sender already. */
  private static final ThreadLocal<Boolean> HAS_FOLLOWED = ThreadLocal.withInitial(() -> false);

  private final Requests requests;
  private final Duration limit;

  /** How the names of the classes begin, for each container whose frames are held back. */
  private final Set<String> holding = ConcurrentHashMap.newKeySet();

  /** A remote endpoint that the node has dialled has none. */
  private final WeakIdentityMap<Senders> byRemote = new WeakIdentityMap<>();

  Remotes(Requests requests, Duration limit) {
    this.requests = requests;
    this.limit = limit;
  }

  void leaveOut(String container) {
    holding.add(container);
  }

  private boolean isHeld(Object part) {
    return holding.stream().anyMatch(part.getClass().getName()::startsWith);
  }

  void made(Object remote) {
    if (!isHeld(remote)) {
      byRemote.put(remote, requests.senders(this::await, Remotes::refuse));
    }
  }

  void dialled(Object session) {
    if (!isHeld(session) && session instanceof Session socket && socket.isOpen()) {
      byRemote.remove(socket.getBasicRemote());
      byRemote.remove(socket.getAsyncRemote());
    }
  }

  void sending(Object remote) {
    Senders senders = byRemote.get(remote);
    if (senders != null && !isHeld(remote) && !HAS_FOLLOWED.get()) {
      senders.saveBlock();
      senders.follow(true);
    }
  }

  static void sendFollowed(Step send) throws IOException {
    HAS_FOLLOWED.set(true);
    try {
      send.run();
    } finally {
      HAS_FOLLOWED.remove();
    }
  }

  /** A request's own thread would wait for itself, as in a snapshot. */
  private void await(CompletableFuture<?> save) {
    try {
      save.get(requests.isDispatching() ? 0 : limit.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      refuse(e);
    } catch (TimeoutException e) {
      throw new IllegalStateException("This message would confirm unsaved changes." + REMEDY, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      refuse(e);
    }
  }

  private static void refuse(Throwable cause) {
    throw new IllegalStateException(
        "This message would confirm changes that were not saved.", cause);
  }
}
