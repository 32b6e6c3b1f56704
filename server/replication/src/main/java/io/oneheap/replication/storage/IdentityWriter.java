package io.oneheap.replication.storage;

import io.oneheap.replication.base.DiskQueue;
import io.oneheap.replication.disk.Disk;

/** The identity in memory, which changes at once and follows to the disk. */
public final class IdentityWriter {
  private final DiskQueue disk;
  private final int servers;
  private long edition;
  private long heap;
  private long view;
  private DiskTrust trust;
  private LogExtent log;
  private PeerProcesses peers;
  private boolean changed;
  private boolean writing;

  IdentityWriter(DiskQueue disk, Identity identity, int servers) {
    this.disk = disk;
    this.servers = servers;
    this.edition = identity.edition();
    this.heap = identity.heap();
    this.view = identity.view();
    this.trust = identity.trust();
    this.log = identity.notes().log();
    this.peers = identity.notes().peers();
  }

  public long heap() {
    return heap;
  }

  public long view() {
    return view;
  }

  public DiskTrust trust() {
    return trust;
  }

  LogExtent log() {
    return log;
  }

  public PeerProcesses peers() {
    return peers;
  }

  public Identity current() {
    return new Identity(edition, heap, view, trust, servers, new Identity.Notes(log, peers));
  }

  public boolean isForced() {
    return !changed && !writing;
  }

  void setHeap(long heap) {
    changed |= heap != this.heap;
    this.heap = heap;
  }

  public void setView(long view) {
    changed |= view != this.view;
    this.view = view;
  }

  public void setTrust(DiskTrust trust) {
    changed |= trust != this.trust;
    this.trust = trust;
  }

  void setLog(LogExtent log) {
    changed |= !log.equals(this.log);
    this.log = log;
  }

  /** A directory with no heap stays empty, so that {@code init} and {@code restore} accept it. */
  public void setPeers(PeerProcesses peers) {
    changed |= heap != 0 && !peers.equals(this.peers);
    this.peers = peers;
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
