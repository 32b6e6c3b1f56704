package io.oneheap.spring;

import io.oneheap.FrameworkHooks;
import io.oneheap.Heap;
import org.springframework.beans.factory.DisposableBean;
import org.springframework.context.ApplicationContext;
import org.springframework.context.ApplicationListener;
import org.springframework.context.event.ContextClosedEvent;
import org.springframework.core.Ordered;

/** Tells the node before Spring closes the beans that an executor's tasks may be using. */
final class StopNotice implements ApplicationListener<ContextClosedEvent>, DisposableBean, Ordered {
  private final ApplicationContext context;
  private final Runnable notice;

  StopNotice(Heap heap, ApplicationContext context) {
    this.context = context;
    notice = heap instanceof FrameworkHooks node ? node.applicationRuns() : () -> {};
  }

  @Override
  public void onApplicationEvent(ContextClosedEvent event) {
    if (event.getApplicationContext().equals(context)) { // A child's events come here too.
      notice.run();
    }
  }

  /** A start that fails has no event. */
  @Override
  public void destroy() {
    notice.run();
  }

  @Override
  public int getOrder() {
    return HIGHEST_PRECEDENCE;
  }
}
