package io.oneheap.simulator.world;

import io.oneheap.replication.disk.Directory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Files in memory, with the faults of real ones. */
public final class FakeDirectory implements Directory {
  private final World world;

  /** The names as last forced, and after each change since. The last is the current one. */
  private final List<SortedMap<String, FakeFile>> history = new ArrayList<>();

  private SortedMap<String, FakeFile> files = new TreeMap<>();
  private boolean full;
  private long changesAllowed = Long.MAX_VALUE;

  public FakeDirectory(World world) {
    this.world = world;
    history.add(files);
  }

  /** While full, no file can be made or grow. Writes in place still work. */
  public void setFull(boolean full) {
    this.full = full;
  }

  /** Fails every change after the next {@code count}: 0 is a broken disk. */
  public void failAfter(long count) {
    changesAllowed = count;
  }

  public void stopFailing() {
    changesAllowed = Long.MAX_VALUE;
  }

  /** Returns a copy of every file as it is now, for {@link #rollBackTo}. */
  public FakeDirectory backup() {
    FakeDirectory backup = new FakeDirectory(world);
    backup.rollBackTo(this);
    return backup;
  }

  public void rollBackTo(FakeDirectory backup) {
    files = new TreeMap<>(backup.files);
    files.replaceAll((name, file) -> file.copy());
    settleNames();
  }

  public void wipe() {
    rollBackTo(new FakeDirectory(world));
  }

  /** Flips one bit in one file, both drawn at random. */
  public void corrupt() {
    if (!files.isEmpty()) {
      FakeFile file = world.pick(List.copyOf(files.values()));
      if (file.size() > 0) {
        file.flipBit(world.random().nextInt(file.size()), world.random().nextInt(Byte.SIZE));
      }
    }
  }

  /** Flips one bit of a chosen byte. */
  public void corrupt(String file, int offset) throws IOException {
    find(file).flipBit(offset, world.random().nextInt(Byte.SIZE));
  }

  /** Loses or tears what was not forced. Changes of names are lost from some point on. */
  public void losePower() {
    files = world.pick(history);
    settleNames();
    files.values().forEach(file -> file.losePower(world));
  }

  @Override
  public SortedMap<String, Long> list() {
    SortedMap<String, Long> sizes = new TreeMap<>();
    files.forEach((name, file) -> sizes.put(name, (long) file.size()));
    return sizes;
  }

  @Override
  public void read(String file, long offset, ByteBuffer target) throws IOException {
    find(file).read(offset, target);
  }

  @Override
  public void create(String file) throws IOException {
    needSpace();
    changeNames().put(file, new FakeFile());
  }

  @Override
  public void write(String file, long offset, ByteBuffer source) throws IOException {
    FakeFile target = find(file);
    if (offset + source.remaining() > target.size()) {
      needSpace();
    }
    change();
    target.write(offset, source);
  }

  @Override
  public void force(String file) throws IOException {
    if (changesAllowed == 0) {
      find(file).failToForce();
    }
    change();
    find(file).force();
  }

  @Override
  public void rename(String from, String to) throws IOException {
    FakeFile file = find(from);
    changeNames().remove(from);
    files.put(to, file);
  }

  @Override
  public void delete(String file) throws IOException {
    changeNames().remove(file);
  }

  @Override
  public void forceNames() throws IOException {
    change();
    settleNames();
  }

  @Override
  public long freeBytes() {
    return full ? 0 : 1L << 40;
  }

  private FakeFile find(String name) throws NoSuchFileException {
    FakeFile file = files.get(name);
    if (file == null) {
      throw new NoSuchFileException(name);
    }
    return file;
  }

  private SortedMap<String, FakeFile> changeNames() throws IOException {
    change();
    files = new TreeMap<>(files);
    history.add(files);
    return files;
  }

  private void settleNames() {
    history.clear();
    history.add(files);
  }

  private void change() throws IOException {
    if (changesAllowed == 0) {
      throw new IOException("Input/output error");
    }
    changesAllowed--;
  }

  private void needSpace() throws IOException {
    if (full) {
      throw new IOException("No space left on device");
    }
  }
}
