package check;

import static check.Kit.await;
import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import io.oneheap.Heap;
import io.oneheap.LeaseExpiredException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** The program that {@code run} starts. */
public class Leader {
  static class Post {
    final ReentrantLock lock = new ReentrantLock();
    final ReentrantReadWriteLock both = new ReentrantReadWriteLock();
  }

  /** Whether the thread is told that it has the lock. A monitor's question gets no Lock. */
  interface Question {
    boolean ask(Post post, Lock lock) throws Exception;
  }

  static class Entered extends RuntimeException {}

  static final Map<String, Question> QUESTIONS = new LinkedHashMap<>();

  static {
    QUESTIONS.put(
        "explicit: isHeldByCurrentThread",
        (post, lock) -> ((ReentrantLock) lock).isHeldByCurrentThread());
    QUESTIONS.put("monitor: Thread.holdsLock", (post, lock) -> Thread.holdsLock(post));
    QUESTIONS.put(
        "monitor: synchronized",
        (post, lock) -> {
          synchronized (post) {
            throw new Entered();
          }
        });
    for (String kind : List.of("explicit", "named", "write")) {
      QUESTIONS.put(kind + ": tryLock", (post, lock) -> lock.tryLock());
      QUESTIONS.put(
          kind + ": lock",
          (post, lock) -> {
            lock.lock();
            return true;
          });
    }
  }

  /** Takes the lock that goes with this question, runs the body, and keeps the lock for good. */
  static Object hold(String run, String name, Question body) throws Exception {
    Post post = root(run + name, Post::new);
    Lock lock =
        name.startsWith("explicit")
            ? post.lock
            : name.startsWith("write") ? post.both.writeLock() : Heap.connect().lock(run + name);
    if (name.startsWith("monitor")) {
      synchronized (post) {
        body.ask(post, null);
        Thread.sleep(Long.MAX_VALUE);
      }
    }
    lock.lock();
    body.ask(post, lock);
    Thread.sleep(Long.MAX_VALUE);
    return null;
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          String run = args[0];
          CountDownLatch holding = new CountDownLatch(QUESTIONS.size()),
              rejoined = new CountDownLatch(1);
          Map<String, CompletableFuture<Object>> answers = new LinkedHashMap<>();
          QUESTIONS.forEach(
              (name, question) -> {
                CompletableFuture<Object> answer = new CompletableFuture<>();
                answers.put(name, answer);
                start(
                    () ->
                        hold(
                            run,
                            name,
                            (post, lock) -> {
                              holding.countDown();
                              rejoined.await();
                              try {
                                return answer.complete(question.ask(post, lock));
                              } catch (Entered e) {
                                return answer.complete(true);
                              } catch (LeaseExpiredException e) {
                                return answer.complete(false);
                              }
                            }));
              });
          holding.await();
          say("holding");
          if (args[1].equals("new")) {
            Thread.sleep(Long.MAX_VALUE);
          }
          await(run);
          // Once another thread has saved something, the node knows what became of its lease.
          for (int i = 0; i < 8; i++) {
            root(run + " rejoined " + i, Object::new);
          }
          Thread.sleep(1000);
          rejoined.countDown();
          boolean kept = run.equals("undisturbed");
          for (var answer : answers.entrySet()) {
            Object got = outcome(3, answer.getValue());
            if (kept) {
              expect(answer.getKey() + " says yes to the holder", got.equals(true));
            } else {
              expect(
                  answer.getKey() + " does not succeed while another node has the lock",
                  !got.equals(true));
            }
          }
        });
  }
}
