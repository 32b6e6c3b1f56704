package io.oneheap.replication;

import io.oneheap.replication.disk.Disk;

/** The identity in memory, which changes at once and follows to the disk. */
final class IdentityWriter {
  private final DiskQueue disk;
  private final int servers;
  private long edition;
  private long heap;
  private long view;
  private Trust trust;
  private boolean changed;
  private boolean writing;

  IdentityWriter(DiskQueue disk, Identity identity, int servers) {
    this.disk = disk;
    this.servers = servers;
    this.edition = identity.edition();
    this.heap = identity.heap();
    this.view = identity.view();
    this.trust = identity.trust();
  }

  long heap() {
    return heap;
  }

  long view() {
    return view;
  }

  Trust trust() {
    return trust;
  }

  Identity current() {
    return new Identity(edition, heap, view, trust, servers);
  }

  boolean isForced() {
    return !changed && !writing;
  }

  void setHeap(long heap) {
    changed |= heap != this.heap;
    this.heap = heap;
  }

  void setView(long view) {
    changed |= view != this.view;
    this.view = view;
  }

  void setTrust(Trust trust) {
    changed |= trust != this.trust;
    this.trust = trust;
  }

  void flush() {
    if (changed && !writing) {
      changed = false;
      writing = true;
      edition++;
      disk.insist(Disk.Lane.LOG, current()::write, () -> writing = false);
    }
  }
}
