package io.oneheap.spring;

import io.oneheap.FrameworkHooks;
import io.oneheap.HeapSetupException;
import io.oneheap.SettingsHooks;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.stream.Stream;
import org.springframework.beans.factory.config.BeanFactoryPostProcessor;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.core.PriorityOrdered;
import org.springframework.core.env.Environment;

/** Gives the node Spring's settings before any bean can call {@code Heap.connect}. */
final class SettingsHandover
    implements BeanFactoryPostProcessor, BeanPostProcessor, PriorityOrdered {
  @Override
  public void postProcessBeanFactory(ConfigurableListableBeanFactory beans) {
    OneHeapAutoConfiguration.nodeSettings(
            beans.getBean(ConfigurableApplicationContext.ENVIRONMENT_BEAN_NAME, Environment.class))
        .forEach(System::setProperty);
  }

  @Override
  public Object postProcessBeforeInitialization(Object bean, String name) {
    if (bean instanceof FrameworkHooks && !hasLatestHooks(bean)) {
      throw new HeapSetupException(
          "The OneHeap agent is older than oneheap-spring-boot-starter, and lacks calls that the"
              + " starter needs. Give -javaagent the agent jar of the starter's release; that"
              + " release's `oneheap agent-path` prints it.");
    }
    List<String> missed = bean instanceof SettingsHooks node ? node.missedSettings() : List.of();
    if (!missed.isEmpty()) {
      throw new HeapSetupException(
          ("Heap.connect() was called before Spring had read its settings, so this node joined"
                  + " without Spring's %s. Call it in a bean, or give that as a system property"
                  + " with -D.")
              .formatted(String.join(" and ", missed)));
    }
    return bean;
  }

  private static boolean hasLatestHooks(Object heap) {
    return Stream.of(heap.getClass().getMethods())
        .anyMatch(
            it -> it.getName().equals("awaitSession") && !Modifier.isAbstract(it.getModifiers()));
  }

  @Override
  public int getOrder() {
    return LOWEST_PRECEDENCE;
  }
}
