package io.oneheap.agent.application;

import static io.oneheap.runtime.sharing.MonitorNames.SERVICES;
import static io.oneheap.runtime.sharing.MonitorNames.VALUES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.objectweb.asm.Opcodes.MONITORENTER;

import io.oneheap.runtime.jvm.OwnCode;
import java.text.SimpleDateFormat;
import java.util.ArrayList;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

class NamedStatementsTest {
  private static final Map<String, Integer> SORTS =
      Map.of("none", 0, "value", VALUES, "service", SERVICES, "both", VALUES | SERVICES);

  /** Each method's name begins with the sorts for which it takes a shared lock. */
  @SuppressWarnings("all")
  static class Service {
    private static final Object LOCK = new Object();
    private final Object lock = new Object();
    private final Map<String, Long> own = new HashMap<>();
    private final long[] buckets = new long[8];
    private final SimpleDateFormat format = new SimpleDateFormat("yyyy");
    private final List<String> handedOut = new ArrayList<>();
    private final Map<String, AtomicLong> counters = new HashMap<>();
    private final Map<String, Long> given;
    private long count;

    Service(Map<String, Long> given) {
      this.given = given;
    }

    List<String> handOut(boolean really) {
      return really ? handedOut : null;
    }

    private long next() {
      return ++count;
    }

    long overridable() {
      return count;
    }

    synchronized String noneForOwnFields(String word) {
      buckets[word.length() % 8] += System.nanoTime();
      own.computeIfAbsent(word, key -> next());
      own.merge(word, 1L, Long::sum);
      if (count < 0) {
        throw new IllegalStateException("Too many: " + count);
      }
      long seen = own.get(word);
      return format.format(new Date()) + seen + new ArrayList<>(own.keySet());
    }

    long valueForALockInAField() {
      synchronized (lock) {
        count++;
      }
      return given.size();
    }

    void noneForALiteral() {
      synchronized ("literal") {
        given.clear();
      }
    }

    void serviceForAStatic() {
      Object same = LOCK;
      synchronized (same) {
        given.clear();
      }
    }

    void bothForAParameter(Object any) {
      synchronized (any) {
        count++;
      }
    }

    synchronized int bothForAGivenMap() {
      return given.size();
    }

    synchronized int bothForAListThatIsHandedOut() {
      return handedOut.size();
    }

    synchronized long bothForAnElement() {
      return counters.get("a").incrementAndGet();
    }

    synchronized void bothForAnArgumentsContent(Map<String, Long> more) {
      own.putAll(more);
    }

    synchronized String bothForAnArgumentsText(Object any) {
      return "It is " + any;
    }

    synchronized long bothForAnotherInstance(Service other) {
      return other.count;
    }

    synchronized long bothForAnOverride() {
      return overridable();
    }

    synchronized void bothForALambda() {
      own.computeIfAbsent("a", key -> given.get(key));
    }

    synchronized long bothForAnArray(long[] any) {
      return any[0];
    }

    synchronized void bothForANotification() {
      notifyAll();
    }
  }

  @Test
  void onlyCodeThatCanBeSeenToTouchNothingSharedIsSpared() {
    ClassNode node = OwnCode.ofOne(Service.class).classes().get(0);
    NamedStatements statements = NamedStatements.in(node);
    List<MethodNode> samples =
        node.methods.stream().filter(method -> method.name.matches("[a-z]+For.*")).toList();

    assertThat(samples)
        .hasSize(15)
        .allSatisfy(
            method ->
                assertThat(statements.sortsAt(method, entryOf(method)))
                    .as(method.name)
                    .isEqualTo(SORTS.get(method.name.replaceFirst("For.*", ""))));
  }

  private static AbstractInsnNode entryOf(MethodNode method) {
    return OwnCode.stepsOf(method)
        .filter(step -> step.getOpcode() == MONITORENTER)
        .findFirst()
        .orElse(method.instructions.getFirst());
  }
}
