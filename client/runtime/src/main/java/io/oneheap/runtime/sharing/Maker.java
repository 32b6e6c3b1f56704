package io.oneheap.runtime.sharing;

import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.jvm.PrivateFields;
import io.oneheap.runtime.spi.Shareable;
import java.lang.invoke.VarHandle;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The thread that made an unshared object. Not for programs.
 *
 * <p>A write that may race a sharing needs a fence, which costs more than the write. But most
 * objects are written and shared by their maker alone. So the maker goes without, and any other
 * thread that shares the object pays instead: it ends the exemption, and stops every thread once.
 */
public final class Maker {
  /** A program that hands objects over from ever new threads must not stop for each. */
  private static final int MOST_STOPS = 256;

  /** Found on first use. A subclass could override {@link Thread#getId}. */
  private static final class Jdk {
    static final VarHandle THREAD_ID = PrivateFields.find(Thread.class, "tid");
  }

  /** By thread id. A thread that loses its place here gets another instance, which is as good. */
  private static final @Nullable Maker[] RECENT = new Maker[1024];

  /** False until something is shared, since no write has a fence till then. */
  private static volatile boolean started;

  /** The same for constructors, where a stale value only costs fences. */
  private static boolean marking;

  /** Written under {@link Sharing#LOCK}, like {@link #revoked}. */
  private static volatile int stops;

  /** Not the thread itself, which would keep its task alive for as long as the object. */
  private final long thread;

  private volatile boolean revoked;

  private Maker(long thread) {
    this.thread = thread;
  }

  private static long currentThread() {
    return (long) Jdk.THREAD_ID.get(Thread.currentThread());
  }

  /** Returns what a constructor stores in its object. */
  public static @Nullable Object current() {
    if (!marking) {
      return null;
    }
    long thread = currentThread();
    int index = (int) thread & (RECENT.length - 1);
    Maker maker = RECENT[index];
    if (maker == null || maker.thread != thread) {
      maker = new Maker(thread);
      RECENT[index] = maker;
    }
    return maker;
  }

  /** Follows a write. If this returns true, any thread that shares the object will see it. */
  public static boolean exempts(@Nullable Object made) {
    return made instanceof Maker maker && maker.thread == currentThread() && maker.isExempt();
  }

  /** Keeps a write that concerns an object before the next look at its handle. */
  public static void fenceFor(Object object) {
    if (started && !(object instanceof Shareable shareable && exempts(shareable.oneheapMaker()))) {
      VarHandle.fullFence();
    }
  }

  private boolean isExempt() {
    return !revoked && stops < MOST_STOPS;
  }

  /** Precedes giving the members their handles. Needs the sharing lock. */
  static void revokeOthers(List<Graph.Member> members) {
    boolean any = !started;
    if (any) {
      started = true;
      marking = true;
    }
    for (Graph.Member member : members) {
      any |= member.instance instanceof Shareable shareable && revoke(shareable.oneheapMaker());
    }
    if (any) {
      stopAll();
    }
  }

  /** Does the same for one object, given its state, and takes the lock itself. */
  static void revokeIfOthers(@Nullable Object state) {
    if (state instanceof Maker maker && maker.thread != currentThread()) {
      synchronized (Sharing.LOCK) {
        if (revoke(maker)) {
          stopAll();
        }
      }
    }
  }

  private static boolean revoke(@Nullable Object state) {
    Object made = state instanceof SentFields sent ? sent.maker : state;
    if (made instanceof Maker maker && maker.thread != currentThread() && maker.isExempt()) {
      maker.revoked = true;
      return true;
    }
    return false;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // The lock orders the writers.
  private static void stopAll() {
    stops++;
    JdkInternals.stopEveryThreadOnce(); // A write that missed the change is visible after this.
  }
}
