package io.oneheap.spring.stored;

import io.oneheap.spring.copy.Copier;
import io.oneheap.spring.copy.Watch;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An attribute that cannot be shared, as a copy. Its session's lock guards it. */
public final class StoredCopy {
  /** Replaced whole at each change, so the array's identity names a version. */
  private @Nullable Object[] tokens = {};

  /** This node's instance of the attribute, which spares most requests the unpacking. */
  private transient @Nullable Instance cached;

  /** A Java object that was equal to one version of the copy. */
  public static final class Instance {
    private final StoredCopy copy;
    private @Nullable Object[] version;
    private volatile Watch watch;

    private Instance(StoredCopy copy, @Nullable Object[] version, Watch watch) {
      this.copy = copy;
      this.version = version;
      this.watch = watch;
    }

    public StoredCopy copy() {
      return copy;
    }

    public Object value() {
      return watch.root();
    }

    public boolean hasChanged() {
      return watch.hasChanged();
    }

    /** Returns whether nobody has saved another version since. */
    public boolean isCurrent() {
      return version == copy.tokens;
    }

    /** Makes the object's present state the copy's next version. */
    public void save(Copier copier, Predicate<Object> share) {
      copy.cached = null; // If packing fails, the next request starts from the saved version.
      Copier.Packed packed = copier.pack(value(), share);
      copy.tokens = packed.tokens();
      version = packed.tokens();
      watch = packed.watch();
      copy.cached = this;
    }
  }

  private StoredCopy() {}

  /** Copies {@code value}, which becomes this node's instance. */
  public static Instance of(Object value, Copier copier, Predicate<Object> share) {
    StoredCopy copy = new StoredCopy();
    Copier.Packed packed = copier.pack(value, share);
    copy.tokens = packed.tokens();
    copy.cached = new Instance(copy, packed.tokens(), packed.watch());
    return copy.cached;
  }

  /** Returns the instance that all of this node's holders of the lock use. */
  public Instance instance(Copier copier) {
    Instance instance = cached;
    if (instance == null || !instance.isCurrent()) {
      instance = privateInstance(copier);
      cached = instance;
    }
    return instance;
  }

  /** Returns a new instance. It needs no lock. */
  public Instance privateInstance(Copier copier) {
    @Nullable Object[] version = tokens;
    return new Instance(this, version, copier.unpack(version.clone()));
  }
}
