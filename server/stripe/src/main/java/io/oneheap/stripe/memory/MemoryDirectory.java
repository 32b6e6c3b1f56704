package io.oneheap.stripe.memory;

import io.oneheap.replication.disk.Directory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;

/** Files that never fail and never lose a write. */
public final class MemoryDirectory implements Directory {
  private final SortedMap<String, ByteBuffer> files = new TreeMap<>();

  @Override
  public SortedMap<String, Long> list() {
    SortedMap<String, Long> sizes = new TreeMap<>();
    files.forEach((name, bytes) -> sizes.put(name, (long) bytes.limit()));
    return sizes;
  }

  @Override
  public void read(String file, long offset, ByteBuffer target) throws IOException {
    if (offset + target.remaining() > open(file).limit()) {
      throw new IOException(file + " ends too soon");
    }
    target.put(open(file).array(), (int) offset, target.remaining());
  }

  @Override
  public void create(String file) {
    files.put(file, ByteBuffer.allocate(0));
  }

  @Override
  public void write(String file, long offset, ByteBuffer source) throws IOException {
    byte[] bytes = open(file).array();
    int end = Math.max(open(file).limit(), (int) offset + source.remaining());
    if (end > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(end, 2 * bytes.length));
    }
    source.get(bytes, (int) offset, source.remaining());
    files.put(file, ByteBuffer.wrap(bytes, 0, end));
  }

  @Override
  public void force(String file) {}

  @Override
  public void rename(String from, String to) throws IOException {
    ByteBuffer bytes = open(from);
    files.remove(from);
    files.put(to, bytes);
  }

  @Override
  public void delete(String file) {
    files.remove(file);
  }

  @Override
  public void forceNames() {}

  @Override
  public long freeBytes() {
    return 1L << 40;
  }

  private ByteBuffer open(String file) throws IOException {
    ByteBuffer bytes = files.get(file);
    if (bytes == null) {
      throw new NoSuchFileException(file);
    }
    return bytes;
  }
}
