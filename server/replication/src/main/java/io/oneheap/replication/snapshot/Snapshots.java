package io.oneheap.replication.snapshot;

import io.oneheap.replication.base.DiskQueue;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.replication.block.Block;
import io.oneheap.replication.block.BlockReader;
import io.oneheap.replication.block.FileNames;
import io.oneheap.replication.block.Point;
import io.oneheap.replication.disk.Disk;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The latest snapshot, and older ones for as long as something still reads them. */
public final class Snapshots {
  private final DiskQueue disk;
  private final ReplicaSettings settings;
  private final List<SnapshotFile> superseded = new ArrayList<>();
  private final List<Reading> readings = new ArrayList<>();
  private SnapshotFile latest;
  private long serial;

  public Snapshots(DiskQueue disk, ReplicaSettings settings, SnapshotFile latest) {
    this.disk = disk;
    this.settings = settings;
    this.latest = latest;
    this.serial = latest.equals(SnapshotFile.NONE) ? 0 : FileNames.lastNumber(latest.name());
  }

  public SnapshotFile latest() {
    return latest;
  }

  public long position() {
    return latest.point().position();
  }

  /** Returns whether an older snapshot still takes room, so that a third should wait. */
  public boolean isCrowded() {
    return !superseded.isEmpty();
  }

  public SnapshotDraft draft(Point point, Runnable committed) {
    return new SnapshotDraft(
        disk,
        FileNames.snapshot(point.position(), ++serial),
        point,
        file -> {
          add(file);
          committed.run();
        });
  }

  /** Starts to read the latest snapshot, which stays on disk until the reading is closed. */
  public Reading read() {
    Reading reading = new Reading(latest);
    readings.add(reading);
    return reading;
  }

  private void add(SnapshotFile file) {
    boolean better = file.point().position() >= position();
    superseded.add(better ? latest : file);
    superseded.remove(SnapshotFile.NONE);
    latest = better ? file : latest;
    sweep();
  }

  private void sweep() {
    for (SnapshotFile file : List.copyOf(superseded)) {
      if (readings.stream().noneMatch(reading -> reading.file.equals(file))) {
        superseded.remove(file);
        disk.insist(Disk.Lane.SNAPSHOTS, directory -> directory.delete(file.name()), () -> {});
      }
    }
  }

  /** One pass over one snapshot's blocks. */
  public final class Reading {
    private final SnapshotFile file;
    private final BlockReader reader = new BlockReader(disk, Disk.Lane.SNAPSHOTS, settings, 0);

    private Reading(SnapshotFile file) {
      this.file = file;
    }

    public SnapshotFile file() {
      return file;
    }

    public long doneBytes() {
      return reader.position();
    }

    public boolean isDamaged() {
      return reader.isDamaged();
    }

    public @Nullable Block poll() {
      return reader.poll(file, file.bytes());
    }

    public void close() {
      readings.remove(this);
      sweep();
    }
  }
}
