package io.oneheap.spring;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.FrameworkHooks;
import io.oneheap.Heap;
import io.oneheap.HeapSetupException;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;

class OlderAgentTest {
  /** It has the interfaces of the heap of 0.2.0, and none of the later methods. */
  private static Heap heapOfOlderAgent() {
    Object identity = new Object();
    return (Heap)
        Proxy.newProxyInstance(
            Heap.class.getClassLoader(),
            new Class<?>[] {Heap.class, FrameworkHooks.class},
            (proxy, method, arguments) -> {
              if (method.getDeclaringClass() == Object.class) {
                return method.invoke(identity, arguments);
              }
              throw new AbstractMethodError(method.getName());
            });
  }

  @Test
  void theStartNamesTheCauseAndTheRemedy() {
    try (var context = new AnnotationConfigApplicationContext()) {
      context.registerBean(Heap.class, OlderAgentTest::heapOfOlderAgent);
      context.register(OneHeapAutoConfiguration.class);

      assertThatThrownBy(context::refresh)
          .rootCause()
          .isInstanceOf(HeapSetupException.class)
          .hasMessageContainingAll("agent is older", "-javaagent");
    }
  }
}
