package io.oneheap.replication.archive;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.message.Progress;
import io.oneheap.replication.block.Bytes;
import io.oneheap.replication.block.Point;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One state of the whole heap: every batch up to a stamp, and no other.
 *
 * @param begun it has all that was saved before this, by the follower's clock
 * @param time it has nothing that was saved after this
 */
public record Moment(Instant begun, Instant time, long stamp, List<Stripe> stripes) {
  /**
   * Where the moment lies in one stripe's log.
   *
   * @param snapshot the position of the snapshot to replay from
   * @param earliest every record up to here belongs to the moment
   * @param latest no later record does, except for the outcomes of its parts
   * @param end the last of those outcomes that it needs comes before this
   * @param progress how far the stripe had got at the end
   */
  public record Stripe(
      long id, long snapshot, long earliest, long latest, Point end, Progress progress) {
    private static final int BYTES = 8 * Long.BYTES;

    ArchiveFile snapshotFile() {
      return new ArchiveFile(ArchiveFile.Kind.SNAPSHOT, id, snapshot);
    }

    private void write(Output out) {
      out.writeFixed(id).writeFixed(snapshot).writeFixed(earliest).writeFixed(latest);
      out.writeFixed(end.view()).writeFixed(end.position());
      out.writeFixed(progress.era()).writeFixed(progress.stamp());
    }

    private static Stripe read(Input in) {
      return new Stripe(
          in.readFixed(),
          in.readFixed(),
          in.readFixed(),
          in.readFixed(),
          new Point(in.readFixed(), in.readFixed()),
          new Progress(in.readFixed(), in.readFixed()));
    }
  }

  /** Returns the heap's id, which is that of its first stripe. */
  public long heap() {
    return stripes.get(0).id();
  }

  List<ArchiveFile> snapshotFiles() {
    return stripes.stream().map(Stripe::snapshotFile).toList();
  }

  byte[] encode() {
    Output out = new Output().writeByte(stripes.size());
    out.writeFixed(begun.toEpochMilli()).writeFixed(time.toEpochMilli()).writeFixed(stamp);
    stripes.forEach(stripe -> stripe.write(out));
    return Bytes.seal(Arrays.copyOf(out.toArray(), bytes(stripes.size())));
  }

  static int bytes(int stripes) {
    return 1 + 3 * Long.BYTES + stripes * Stripe.BYTES + Integer.BYTES;
  }

  /** Returns null if the next moment is cut off or damaged. */
  static @Nullable Moment read(InputStream file) throws IOException {
    int count = file.read();
    if (count < 1) {
      return null;
    }
    byte[] bytes = new byte[bytes(count)];
    bytes[0] = (byte) count;
    if (file.readNBytes(bytes, 1, bytes.length - 1) < bytes.length - 1 || !Bytes.isSealed(bytes)) {
      return null;
    }
    Input in = new Input(bytes, 1, bytes.length - 1);
    return new Moment(
        Instant.ofEpochMilli(in.readFixed()),
        Instant.ofEpochMilli(in.readFixed()),
        in.readFixed(),
        IntStream.range(0, count).mapToObj(index -> Stripe.read(in)).toList());
  }
}
