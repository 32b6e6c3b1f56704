package io.oneheap.stripe.locks;

/** Finds out for a queued node whether a lock is in use, or its grant only lies idle. */
public final class Probes {
  private final Holders holders;

  Probes(Holders holders) {
    this.holders = holders;
  }

  public void probe(NodeLocks node, long lock, int number) {
    LockRequest request = node.requests.get(lock);
    if (request != null) { // Otherwise the grant is on its way.
      request.probe = number;
      askHolders(lock, request);
    }
  }

  /** Passes a holder's answer on. The ticket names the node that asked, and its probe. */
  public void busy(long lock, long ticket) {
    NodeLocks asker = holders.find((int) (ticket >>> Integer.SIZE));
    LockRequest request = asker == null ? null : asker.requests.get(lock);
    if (request != null && request.probe == (int) ticket) {
      request.probe = 0;
      request.node.sendBusy(lock, (int) ticket);
    }
  }

  /** A grant may be idle, and only its holder knows. Each new holder is asked in turn. */
  void askHolders(long lock, LockRequest request) {
    if (request.probe != 0) {
      long ticket = (long) request.node.number() << Integer.SIZE | request.probe;
      for (int number : holders.numbers(lock)) {
        NodeLocks holder = holders.node(number);
        if (holder.isConnected() && number != request.node.number()) {
          holder.sendProbe(lock, ticket);
        }
      }
    }
  }
}
