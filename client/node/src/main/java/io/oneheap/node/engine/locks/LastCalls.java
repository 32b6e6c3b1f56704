package io.oneheap.node.engine.locks;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Waiter;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Holds back a recall, and the probes behind it, until the lock's {@link Handle#lastCall} has run.
 * To the stripe, that is only a slow link.
 */
public final class LastCalls {
  private final Long2ObjectMap<List<Runnable>> heldBack = new Long2ObjectOpenHashMap<>();
  private final Queue<Call> due = new ArrayDeque<>();
  private @Nullable Waiter caller;

  /** The work that the lock with this id waits for. */
  public record Call(long lock, Runnable work) {}

  /** Starts the lock's last call, if it has one. */
  void begin(Handle lock) {
    Runnable work = lock.lastCall;
    if (work != null && heldBack.putIfAbsent(lock.id(), new ArrayList<>()) == null) {
      lock.lastCall = null;
      due.add(new Call(lock.id(), work));
      if (caller != null) {
        caller.wake();
      }
    }
  }

  /** Handles a message about a lock now, or once its last call has ended. */
  void after(long lock, Runnable message) {
    List<Runnable> earlier = heldBack.get(lock);
    if (earlier == null) {
      message.run();
    } else {
      earlier.add(message);
    }
  }

  /** Returns null if no call is due, and wakes the waiter when one is. */
  public @Nullable Call next(Waiter waiter) {
    caller = waiter;
    return due.poll();
  }

  public void end(Call call) {
    heldBack.remove(call.lock).forEach(Runnable::run);
  }
}
