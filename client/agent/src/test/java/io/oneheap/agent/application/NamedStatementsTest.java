package io.oneheap.agent.application;

import static io.oneheap.runtime.sharing.MonitorNames.COPIES;
import static io.oneheap.runtime.sharing.MonitorNames.SERVICES;
import static io.oneheap.runtime.sharing.MonitorNames.VALUES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.objectweb.asm.Opcodes.MONITORENTER;

import io.oneheap.runtime.jvm.OwnCode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

class NamedStatementsTest {
  private static final Map<String, Integer> SORTS =
      Map.of("none", 0, "value", VALUES, "service", SERVICES, "all", VALUES | COPIES | SERVICES);

  /** Each method's name begins with the sorts for which it may take a shared lock. */
  @SuppressWarnings("all")
  static class Service {
    private static final Object LOCK = new Object();
    private final Object lock = new Object();
    private long count;

    synchronized void allForAMethod() {
      count++;
    }

    void allForALockInAField() {
      synchronized (lock) {
        count++;
      }
    }

    void noneForALiteral() {
      synchronized ("literal") {
        count++;
      }
    }

    void serviceForAStatic() {
      Object same = LOCK;
      synchronized (same) {
        count++;
      }
    }

    void allForAParameter(Object any) {
      synchronized (any) {
        count++;
      }
    }

    void allForAParameterOrALiteral(long number, Object any) {
      synchronized (number > 0 ? any : "literal") {
        count++;
      }
    }

    void valueForAnInternedString(String id) {
      synchronized (id.intern()) {
        count++;
      }
    }
  }

  @Test
  void theOperandsOriginDecides() {
    ClassNode node = OwnCode.ofOne(Service.class).classes().get(0);
    NamedStatements statements = NamedStatements.in(node);
    List<MethodNode> samples =
        node.methods.stream().filter(method -> method.name.matches("[a-z]+For.*")).toList();

    assertThat(samples)
        .hasSize(7)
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
