package io.oneheap.simulator.cluster;

import io.oneheap.replication.disk.Directory;
import io.oneheap.replication.disk.Disk;
import io.oneheap.simulator.model.KnownBatch;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A server's disk, watched for markers. It knows nothing of the files' formats: a batch is on the
 * disk once its marker has been written to a file and that file has been forced.
 */
final class WatchedDisk implements Disk {
  private final SimulatedCluster cluster;
  private final SimulatedServer server;
  private final Disk disk;
  private final Map<String, List<KnownBatch>> unforced = new HashMap<>();
  private final Directory watched;

  /** The end of the last write, since a marker may run on into the next file. */
  private String tail = "";

  WatchedDisk(SimulatedCluster cluster, SimulatedServer server, Disk disk) throws IOException {
    this.cluster = cluster;
    this.server = server;
    this.disk = disk;
    this.watched =
        (Directory)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Directory.class}, this::call);
    // What an earlier process left counts as written, and still has to be forced.
    for (Map.Entry<String, Long> file : disk.directory().list().entrySet()) {
      ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(file.getValue()));
      disk.directory().read(file.getKey(), 0, bytes);
      wrote(file.getKey(), bytes.flip());
    }
  }

  @Override
  public Directory directory() {
    return watched;
  }

  @Override
  public <T> void submit(Lane lane, Task<T> task, Consumer<T> done, Consumer<IOException> failed) {
    disk.submit(lane, unused -> task.run(watched), done, failed);
    cluster.cues.reach(lane.name(), server.host());
  }

  private @Nullable Object call(Object proxy, Method method, Object[] arguments) throws Throwable {
    ByteBuffer bytes =
        method.getName().equals("write") ? ((ByteBuffer) arguments[2]).duplicate() : null;
    Object result;
    try {
      result = method.invoke(disk.directory(), arguments);
    } catch (InvocationTargetException e) {
      throw Objects.requireNonNull(e.getCause());
    }
    if (bytes != null) {
      wrote((String) arguments[0], bytes);
    } else if (method.getName().equals("force")) {
      forced((String) arguments[0]);
    }
    return result;
  }

  private void wrote(String file, ByteBuffer source) {
    byte[] bytes = new byte[source.remaining()];
    source.get(bytes);
    String text = tail + new String(bytes, StandardCharsets.ISO_8859_1);
    tail = text.substring(Math.max(0, text.length() - KnownBatch.MARKER_CHARS + 1));
    unforced
        .computeIfAbsent(file, unused -> new ArrayList<>())
        .addAll(cluster.history.batchesIn(text));
  }

  private void forced(String file) {
    List<KnownBatch> batches = unforced.remove(file);
    if (batches != null) {
      batches.forEach(
          batch -> batch.forced(server.stripe.index, server.index, cluster.world.nowNanos()));
    }
  }
}
