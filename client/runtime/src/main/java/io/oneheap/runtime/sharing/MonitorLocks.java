package io.oneheap.runtime.sharing;

import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Ids;
import io.oneheap.runtime.jvm.Namespace;
import io.oneheap.runtime.types.JoinedHeap;
import io.oneheap.runtime.types.StableHash;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the shared lock behind a monitor. A shared object has its own. A stored value is no object
 * of the heap, so it has a lock that is named by its number, if it has one. Not for programs.
 */
public final class MonitorLocks {
  /** How much of a lock's name operators see. */
  private static final int SHOWN_CHARS = 200;

  private static final String MONITOR_OF = "the monitor of ";

  private MonitorLocks() {}

  /** Takes what {@link StandIns#monitorOf} gives. Returns null if that is this node's own. */
  public static @Nullable Handle of(Object monitor) {
    Handle own = Shared.handleOf(monitor);
    Long number = own == null && JoinedHeap.exists() ? ValueInstances.numberIfAny(monitor) : null;
    if (number == null) {
      return own;
    }
    Handle lock = Shared.node().handle(Ids.named(StableHash.ofText("number " + number)));
    lock.attach("the monitor of a " + monitor.getClass().getSimpleName());
    return lock;
  }

  /**
   * Returns the lock of a name.
   *
   * <p>Names whose hashes collide share a lock. That keeps each exclusive, and a thread can hold
   * both since the lock is re-entrant, but it could make threads wait, or deadlock, for no visible
   * reason. Names often come from users, so the hash is one in which collisions cannot be worked
   * out.
   */
  public static Handle named(String name) {
    return named(name, name);
  }

  /** Does the same for a name with a user's data in it. Logs and messages get the second text. */
  public static Handle named(String name, String shownAs) {
    Handle lock = Shared.node().handle(Ids.named(hash(Namespace.qualify(name))));
    String shown = Namespace.qualify(shownAs);
    lock.attach(shown.substring(0, Math.min(shown.length(), SHOWN_CHARS)));
    return lock;
  }

  /** Returns the locks of an unshared monitor's {@link MonitorNames}. */
  public static List<Handle> ofNames(Object monitor, List<String> names) {
    if (MonitorNames.isValue(monitor) && !(monitor instanceof Enum)) {
      String kind = "a " + monitor.getClass().getSimpleName();
      return List.of(named(MONITOR_OF + names.get(0), MONITOR_OF + kind));
    }
    return names.stream().map(MonitorLocks::ofService).toList();
  }

  static Handle ofService(String name) {
    return named(MONITOR_OF + name);
  }

  private static long hash(String name) {
    // Not UTF-8, in which all unpaired surrogates are alike.
    ByteBuffer chars = ByteBuffer.allocate(Character.BYTES * name.length());
    chars.asCharBuffer().put(name);
    try {
      return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(chars.array())).getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("Every JDK has SHA-256", e);
    }
  }

  /**
   * Follows a value's first store. The storing thread may be inside it, and others may wait. No
   * other node knows the number yet, so the lock is free.
   */
  static void stored(Object value) {
    if (HeldMonitors.wasEverLocked(value.getClass())) {
      if (HeldMonitors.current().contains(value)) {
        HeldMonitors.current().inheritIfShared(value);
      }
      synchronized (Sharing.LOCK) {
        InheritedMonitor.wakeWaiters(List.of(value));
      }
    }
  }
}
