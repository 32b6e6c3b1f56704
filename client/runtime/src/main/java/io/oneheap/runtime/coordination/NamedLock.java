package io.oneheap.runtime.coordination;

import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.monitors.Waiters;
import io.oneheap.runtime.sharing.Shared;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;

/**
 * The lock of a name: that of an empty bucket, so nothing is stored.
 *
 * <p>Names whose hashes collide share a lock. That keeps each exclusive, and a thread can hold both
 * since the lock is re-entrant, but it could make threads wait, or deadlock, for no visible reason.
 * Names often come from users, so the hash is one in which collisions cannot be worked out.
 */
final class NamedLock implements Lock {
  /** How much of its name operators see. */
  private static final int SHOWN_CHARS = 200;

  final LockCore core = new LockCore(false, false);
  private final String name;

  NamedLock(String name) {
    this.name = name;
    Handle handle = Shared.node().handle(Ids.named(hash(name)));
    handle.attach(name.substring(0, Math.min(name.length(), SHOWN_CHARS)));
    core.oneheapHandle(handle);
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

  @Override
  public void lock() {
    core.lock(Mode.WRITE);
  }

  @Override
  public void lockInterruptibly() throws InterruptedException {
    core.lockInterruptibly(Mode.WRITE);
  }

  @Override
  public boolean tryLock() {
    return core.tryLock(Mode.WRITE);
  }

  @Override
  public boolean tryLock(long time, TimeUnit unit) throws InterruptedException {
    return core.tryLock(Mode.WRITE, unit.toNanos(time));
  }

  @Override
  public void unlock() {
    core.unlock(Mode.WRITE);
  }

  /** All conditions of a name are one, since nothing could pair those of different nodes. */
  @Override
  public Condition newCondition() {
    return new LockCondition(core, Waiters.MONITOR);
  }

  @Override
  public String toString() {
    return "Heap.lock(" + name + ")";
  }
}
