package io.oneheap.agent.library;

import io.oneheap.agent.classfile.Checksum;
import io.oneheap.agent.classfile.Hierarchy;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * What earlier starts made of each library class. An entry is used only if the class file, and all
 * others that the weaver read for it, are unchanged. Thread-safe.
 */
public final class WovenLibraries {
  /**
   * One class.
   *
   * @param consulted the checksums of the other class files, by name
   * @param woven empty if the class needs no change
   */
  @SuppressWarnings("ArrayRecordComponent") // Entries are never compared or changed.
  public record Entry(Map<String, Long> consulted, byte[] woven) {}

  /** By the checksum of the class file. */
  private final Map<Long, Entry> earlier = new ConcurrentHashMap<>();

  private final Map<Long, Entry> used = new ConcurrentHashMap<>();
  private final AtomicInteger misses = new AtomicInteger();
  private volatile boolean open = true;

  public @Nullable Entry find(long checksum, Hierarchy hierarchy) {
    Entry entry = earlier.get(checksum);
    if (entry == null) {
      return null;
    }
    for (Map.Entry<String, Long> other : entry.consulted().entrySet()) {
      if (hierarchy.checksumOf(other.getKey()) != other.getValue()) {
        return null;
      }
    }
    keep(checksum, entry);
    return entry;
  }

  public void add(long checksum, Entry entry) {
    misses.incrementAndGet();
    keep(checksum, entry);
  }

  private void keep(long checksum, Entry entry) {
    if (open) {
      used.put(checksum, entry);
    }
  }

  /** Returns how many classes had to be surveyed. */
  public int misses() {
    return misses.get();
  }

  /** Lets go of all entries. */
  void close() {
    open = false;
    earlier.clear();
    used.clear();
  }

  /** Returns the entries that this start has used or made. */
  public byte[] encode() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream out = new DataOutputStream(bytes);
    for (Map.Entry<Long, Entry> each : used.entrySet()) {
      Entry entry = each.getValue();
      out.writeLong(each.getKey());
      out.writeInt(entry.consulted().size());
      for (Map.Entry<String, Long> other : entry.consulted().entrySet()) {
        out.writeUTF(other.getKey());
        out.writeLong(other.getValue());
      }
      out.writeInt(entry.woven().length);
      out.write(entry.woven());
    }
    out.writeLong(Checksum.of(bytes.toByteArray()));
    return bytes.toByteArray();
  }

  /** Adds what {@link #encode} gave, unless it is damaged. */
  public void decode(byte[] bytes) throws IOException {
    int length = bytes.length - Long.BYTES;
    if (length < 0 || ByteBuffer.wrap(bytes).getLong(length) != Checksum.of(bytes, length)) {
      return;
    }
    DataInputStream in = new DataInputStream(new ByteArrayInputStream(bytes, 0, length));
    while (in.available() > 0) {
      long checksum = in.readLong();
      Map<String, Long> consulted = new HashMap<>();
      for (int left = in.readInt(); left > 0; left--) {
        consulted.put(in.readUTF(), in.readLong());
      }
      byte[] woven = new byte[in.readInt()];
      in.readFully(woven);
      earlier.put(checksum, new Entry(consulted, woven));
    }
  }
}
