package io.oneheap.runtime.collections.buckets;

import static io.oneheap.protocol.BucketLayout.KEY;
import static io.oneheap.protocol.BucketLayout.VALUE;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.Ref;
import io.oneheap.runtime.sharing.Shared;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a map surely has one entry, far faster than a look-up. Nobody can change a bucket
 * while its grant is here and idle. Thread-safe, and not for programs.
 */
public final class KnownEntry implements BooleanSupplier {
  private final BucketTable table;
  private final long bucket;
  private final String key;
  private final Handle value;

  /** A version of the bucket that has the entry. */
  private @Nullable Slots checked;

  public KnownEntry(BucketMap<?, ?> map, String key, Handle value) {
    this.table = map.table;
    this.bucket = table.bucketId(KeyHash.of(key));
    this.key = key;
    this.value = value;
  }

  @Override
  public boolean getAsBoolean() {
    Slots latest = Shared.node().lookUps.peek(bucket);
    if (latest == null || (latest != checked && !isIn(latest))) {
      return false;
    }
    checked = latest;
    return true;
  }

  private boolean isIn(Slots version) {
    int entry = table.find(version, at -> key.equals(version.get(at + KEY)));
    return entry != BucketTable.ABSENT
        && version.get(entry + VALUE) instanceof Ref stored
        && stored.id() == value.id();
  }
}
