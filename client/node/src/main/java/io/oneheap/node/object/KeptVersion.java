package io.oneheap.node.object;

import io.oneheap.protocol.Output;
import java.util.Objects;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** An old version of an object, kept to find out later which slots have changed. */
public final class KeptVersion {
  private @Nullable Slots version;
  private @Nullable Output encoded;
  private final long weightBytes;

  public KeptVersion(Slots version) {
    this.version = version;
    weightBytes = version.weightBytes();
  }

  public long weightBytes() {
    return weightBytes;
  }

  /** Turns the version into bytes, which keep no object from being collected. */
  public void encode() {
    if (version != null) {
      encoded = new Output();
      version.write(encoded);
      version = null;
    }
  }

  public Slots get(LongFunction<Handle> handles) {
    if (version == null) {
      version = Slots.read(Objects.requireNonNull(encoded).toInput(), handles);
      encoded = null;
    }
    return version;
  }
}
