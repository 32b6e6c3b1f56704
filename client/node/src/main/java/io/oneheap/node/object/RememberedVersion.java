package io.oneheap.node.object;

import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A version that is kept only to save work, by comparing the next with it. It refers to what has
 * been removed since, so it gives way when memory is short, and when the stripe has garbage that
 * only nodes hold. Thread-safe.
 */
public final class RememberedVersion {
  /** Those that have had a version. Guarded by itself. */
  private static final Set<RememberedVersion> KEEPING =
      Collections.newSetFromMap(new WeakHashMap<>());

  /** This still finds a version that has been let go, for as long as it is the cached one. */
  private volatile WeakReference<Slots> version = new WeakReference<>(null);

  private volatile @Nullable SoftReference<Slots> kept;

  public @Nullable Slots get() {
    SoftReference<Slots> soft = kept;
    Slots recent = soft == null ? null : soft.get();
    return recent != null ? recent : version.get();
  }

  public void set(Slots latest) {
    version = new WeakReference<>(latest);
    boolean isListed = kept != null;
    kept = new SoftReference<>(latest);
    if (!isListed) {
      synchronized (KEEPING) {
        KEEPING.add(this);
      }
    }
  }

  /** Lets the JVM's next collection take every version that nothing else needs. */
  public static void letAllGo() {
    synchronized (KEEPING) {
      KEEPING.forEach(each -> each.kept = null);
    }
  }
}
