package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import io.oneheap.LeaseExpiredException;
import io.oneheap.PartlySavedException;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Threads lose their locks with their node's lease, and then ask about them or take them again. */
class LostLockIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();

  static final class Post {
    final ReentrantLock lock = new ReentrantLock();
    final ReentrantReadWriteLock both = new ReentrantReadWriteLock();
    int count;
  }

  enum Question {
    HOLDS_LOCK,
    SYNCHRONIZED,
    IS_HELD,
    HOLD_COUNT,
    IS_LOCKED,
    TRY_LOCK,
    WRITE_LOCK,
    READ_HOLD_COUNT,
    GUARDED_UNLOCK,
    SHARED_WHILE_HELD
  }

  @Test
  void noThreadIsToldThatItHasALostLockAndEveryLockComesFree() {
    TestNode paused = cluster.node();
    TestNode other = cluster.node();
    Map<Question, Pending<Boolean>> answers = new EnumMap<>(Question.class);
    for (Question question : Question.values()) {
      Pending<Boolean> answer = paused.submit(heap -> isToldYes(heap, question));
      Cue.awaitFrom(paused, answer, question + " held");
      answers.put(question, answer);
    }
    paused.process().freeze();
    try {
      other.run(LostLockIT::takeEveryLock);
    } finally {
      paused.process().thaw();
    }
    paused.run(heap -> Cue.give("ask"));

    answers.forEach((question, answer) -> assertThat(answer.get()).as("%s", question).isFalse());
    paused.run(LostLockIT::takeEveryLock);
  }

  @Test
  void aThreadThatHasLostItsLockStillReadsTheFinalFieldThatHasIt() {
    TestNode paused = cluster.node();
    TestNode other = cluster.node();
    Pending<Void> holder =
        paused.start(
            heap -> {
              Post post = heap.root("final", Post::new);
              ReentrantLock lock = post.lock;
              lock.lock();
              try {
                post.count++;
                Cue.give("written");
                Cue.await("lost");
                assertThat(post.lock).isSameAs(lock);
                // An assertion is a call into a library, which may have set off work.
                assertThatThrownBy(() -> post.count++)
                    .isInstanceOf(PartlySavedException.class)
                    .hasCauseInstanceOf(LeaseExpiredException.class);
                assertThat(post.lock).isSameAs(lock);
              } finally {
                assertThatThrownBy(lock::unlock)
                    .isInstanceOf(PartlySavedException.class)
                    .hasCauseInstanceOf(LeaseExpiredException.class);
              }
            });
    Cue.awaitFrom(paused, holder, "written");
    paused.process().freeze();
    try {
      other.run(heap -> heap.atomically(List.of(heap.root("final", Post::new).lock), () -> {}));
    } finally {
      paused.process().thaw();
    }
    paused.run(heap -> Cue.give("lost"));

    holder.get();
  }

  private static void takeEveryLock(Heap heap) {
    for (Question question : Question.values()) {
      Post post = heap.root(question.name(), Post::new);
      synchronized (post) {
        post.lock.lock();
        post.both.writeLock().lock();
        post.count++;
        post.both.writeLock().unlock();
        post.lock.unlock();
      }
    }
  }

  private static boolean isToldYes(Heap heap, Question question) {
    boolean[] told = {false};
    try {
      hold(heap, question, told);
      throw new AssertionError("The thread never heard of the loss");
    } catch (LeaseExpiredException e) {
      return told[0];
    }
  }

  @SuppressWarnings("LockNotBeforeTry") // The question releases a lock that is lost.
  private static void hold(Heap heap, Question question, boolean[] told) {
    Post made = new Post();
    if (question == Question.SHARED_WHILE_HELD) {
      made.lock.lock();
    }
    Post post = heap.root(question.name(), () -> made);
    ReentrantLock lock = post.lock;
    ReentrantReadWriteLock both = post.both;
    switch (question) {
      case HOLDS_LOCK, SYNCHRONIZED -> {
        synchronized (post) {
          awaitLoss(question, () -> Thread.holdsLock(post));
          if (question == Question.HOLDS_LOCK) {
            told[0] = Thread.holdsLock(post);
          } else {
            synchronized (post) {
              told[0] = true;
            }
          }
        }
      }
      case WRITE_LOCK -> {
        both.writeLock().lock();
        try {
          awaitLoss(question, both::isWriteLockedByCurrentThread);
          both.writeLock().lock();
          told[0] = true;
          both.writeLock().unlock();
        } finally {
          both.writeLock().unlock();
        }
      }
      case READ_HOLD_COUNT -> {
        both.readLock().lock();
        try {
          awaitLoss(question, () -> both.getReadHoldCount() == 1);
          told[0] = both.getReadHoldCount() > 0;
        } finally {
          both.readLock().unlock();
        }
      }
      default -> {
        if (question != Question.SHARED_WHILE_HELD) {
          lock.lock();
        }
        try {
          awaitLoss(question, lock::isHeldByCurrentThread);
          told[0] = ask(question, lock);
        } finally {
          if (lock.isHeldByCurrentThread()) {
            lock.unlock();
          }
        }
      }
    }
  }

  private static boolean ask(Question question, ReentrantLock lock) {
    return switch (question) {
      case HOLD_COUNT -> lock.getHoldCount() > 0;
      case IS_LOCKED -> lock.isLocked();
      case TRY_LOCK -> lock.tryLock();
      case GUARDED_UNLOCK -> false;
      default -> lock.isHeldByCurrentThread();
    };
  }

  private static void awaitLoss(Question question, BooleanSupplier isHeld) {
    if (!isHeld.getAsBoolean()) {
      throw new AssertionError("The holder was told no");
    }
    Cue.give(question + " held");
    try {
      Cue.await("ask");
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }
}
