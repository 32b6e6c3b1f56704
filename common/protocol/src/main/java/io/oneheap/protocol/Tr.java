package io.oneheap.protocol;
import java.nio.*; import java.nio.channels.*; import java.nio.file.*;
public final class Tr {
  static final java.util.concurrent.atomic.AtomicInteger N = new java.util.concurrent.atomic.AtomicInteger();
  static final ByteBuffer B = open();
  static ByteBuffer open() { try (FileChannel c = FileChannel.open(Path.of("/dev/shm/held-tr-" + ProcessHandle.current().pid()), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) { return c.map(FileChannel.MapMode.READ_WRITE, 0, 8 << 20).order(ByteOrder.LITTLE_ENDIAN); } catch (Exception e) { throw new RuntimeException(e); } }
  public static int v() { return (int) ((System.nanoTime() >> 26) & 7); }
  public static boolean in(int m) { return (m >> v() & 1) != 0; }
  public static void e(int kind) { B.putLong((N.getAndIncrement() & ((1 << 20) - 1)) * 8, System.nanoTime() << 4 | kind); }
}
