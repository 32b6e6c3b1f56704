package io.oneheap.spring.output;

import static io.oneheap.spring.output.ServletContainer.call;
import static java.util.Objects.requireNonNull;
import static org.springframework.util.ReflectionUtils.findMethod;
import static org.springframework.util.ReflectionUtils.invokeMethod;

import jakarta.servlet.ServletRequest;
import java.lang.reflect.Method;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The threads on which Tomcat or Jetty runs requests.
 *
 * @param limit the name of the pool's property for its most threads
 */
public record ContainerPool(Executor pool, String limit) {
  /** Returns null for another container, or a pool that has no such limit. */
  public static @Nullable ContainerPool of(ServletRequest request) {
    if (!(ServletContainer.poolOf(request) instanceof Executor pool)) {
      return null;
    }
    return Stream.of("MaximumPoolSize", "MaxThreads")
        .filter(limit -> setter(pool, limit) != null)
        .map(limit -> new ContainerPool(pool, limit))
        .findFirst()
        .orElse(null);
  }

  private static @Nullable Method setter(Executor pool, String property) {
    return findMethod(pool.getClass(), "set" + property, int.class);
  }

  public void resizeBy(int threads) {
    int now = (int) call(pool, "get" + limit);
    invokeMethod(requireNonNull(setter(pool, limit)), pool, now + threads);
  }

  /** A pool starts a thread only for a new task, though others may be in its queue. */
  public void startThreads(int count) {
    for (int i = 0; i < count; i++) {
      pool.execute(() -> {});
    }
  }
}
