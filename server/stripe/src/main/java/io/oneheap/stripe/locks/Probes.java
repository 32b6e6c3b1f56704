package io.oneheap.stripe.locks;

import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Release;
import io.oneheap.protocol.message.LockMessages;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/** Finds out for a queued node whether a lock is in use, or its grant only lies idle. */
public final class Probes {
  private final LockTable table;
  private final Holders holders;
  private final IntSupplier level;

  Probes(LockTable table, IntSupplier level) {
    this.table = table;
    this.holders = table.holders;
    this.level = level;
  }

  public void probe(NodeLocks node, long lock, int number) {
    LockRequest request = node.requests.get(lock);
    if (request != null && isOfReader(number)) {
      request.passes = true;
      passReaders(lock);
      IntStream.of(holders.numbers(lock))
          .filter(holder -> holders.writes(holder, lock))
          .forEach(holder -> ask(holder, lock, node, number));
    } else if (request != null) { // Otherwise the grant is on its way.
      request.probe = number;
      askHolders(lock, request);
    }
  }

  /** Passes a holder's answer on. The ticket names the node that asked, and its probe. */
  public void busy(long lock, long ticket) {
    NodeLocks asker = holders.find((int) (ticket >>> Integer.SIZE));
    LockRequest request = asker == null ? null : asker.requests.get(lock);
    if (request != null && isOfReader((int) ticket)) {
      request.passes = false;
      request.node.sendBusy(lock, (int) ticket);
    } else if (request != null && request.probe == (int) ticket) {
      request.probe = 0;
      request.node.sendBusy(lock, (int) ticket);
    }
  }

  /** A grant may be idle, and only its holder knows. Each new holder is asked in turn. */
  void askHolders(long lock, LockRequest request) {
    if (request.probe != 0) {
      for (int holder : holders.numbers(lock)) {
        ask(holder, lock, request.node, request.probe);
      }
    }
  }

  private void ask(int holder, long lock, NodeLocks asker, int number) {
    if (holders.node(holder).isConnected() && holder != asker.number()) {
      holders.node(holder).sendProbe(lock, (long) asker.number() << Integer.SIZE | number);
    }
  }

  private boolean isOfReader(int number) {
    return LockMessages.isReadProbe(number) && level.getAsInt() >= Release.FOURTH_LEVEL;
  }

  /** Gives a read grant to each node that is trying to read, ahead of the writers that wait. */
  void passReaders(long lock) {
    ArrayDeque<LockRequest> queue = table.queues.get(lock);
    for (LockRequest request : queue == null ? List.<LockRequest>of() : List.copyOf(queue)) {
      NodeLocks node = request.node;
      if (request.passes
          && request == node.requests.get(lock)
          && node.mode(lock) == Mode.NONE
          && table.mayGrant(node, lock, Mode.READ)
          && table.isListed(node, lock, Mode.READ)) {
        request.passes = false;
        table.grant(node, lock, Mode.READ, request.wants);
        if (request.mode == Mode.READ) {
          node.requests.remove(lock);
          queue.remove(request);
        }
        table.reconsider(lock); // The new grant is to be recalled too.
      }
    }
  }
}
