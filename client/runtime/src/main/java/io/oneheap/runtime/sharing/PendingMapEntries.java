package io.oneheap.runtime.sharing;

import io.oneheap.HeapException;
import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.runtime.sharing.Graph.Member;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.locks.ReentrantLock;

/**
 * What a newly shared graph's images leave out: the entries of its concurrent maps. Until those are
 * saved, nothing that leads to such a map can be stored, so no other node can meet part of one.
 * After a failure, whoever next stores one of those objects or uses the map takes up the work.
 */
public final class PendingMapEntries implements Runnable {
  private final ReentrantLock lock = new ReentrantLock();
  private final Queue<Member> unsaved;
  private final List<Member> heldBack;

  private PendingMapEntries(List<Member> unsaved, List<Member> heldBack) {
    this.unsaved = new ArrayDeque<>(unsaved);
    this.heldBack = heldBack;
  }

  /**
   * Holds back the members that lead to a map with pending entries. No instance may have its handle
   * yet.
   */
  static void holdBack(Graph graph) {
    List<Member> unsaved = new ArrayList<>(0);
    for (Member member : graph.members()) {
      if (member.kind.hasPendingEntries()) {
        unsaved.add(member);
      }
    }
    if (!unsaved.isEmpty()) {
      PendingMapEntries pending = new PendingMapEntries(unsaved, graph.leadingTo(unsaved));
      pending.heldBack.forEach(member -> member.handle().prerequisite(pending));
    }
  }

  /** Returns the handle once nothing holds it back. */
  public static Handle saveFor(Handle handle) {
    Runnable pending = handle.prerequisite();
    if (pending != null) {
      pending.run();
    }
    return handle;
  }

  @Override
  public void run() {
    if (lock.isHeldByCurrentThread()) {
      return; // An entry that is being saved leads to one of the maps.
    }
    lock.lock();
    try {
      Sharing.awaitHandles();
      while (!unsaved.isEmpty()) {
        Member next = unsaved.element();
        next.kind.savePendingEntries(next.instance);
        unsaved.remove();
      }
      heldBack.forEach(member -> member.handle().prerequisite(null));
    } catch (HeapException e) {
      // The exception says that the caller's work is dropped, though other strands did the saving.
      Node node = Shared.node();
      throw node.fail(node.strand(), e);
    } finally {
      lock.unlock();
    }
  }
}
