package io.oneheap.spring;

import static java.util.Objects.requireNonNull;

import io.oneheap.Heap;
import java.util.List;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.boot.context.properties.bind.Bindable;
import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.core.env.Environment;
import org.springframework.util.ClassUtils;
import org.springframework.util.PatternMatchUtils;

/**
 * Has each singleton bean's monitors keep out the threads of every node, as they would in one JVM.
 * It has no order, so it comes before a bean's own initialization, and after its proxies are made.
 */
final class BeanMonitors implements BeanPostProcessor {
  private static final String LOCAL = "oneheap.beans.local-monitors";

  private final ConfigurableListableBeanFactory beans;
  private final String[] localNames;

  BeanMonitors(ConfigurableListableBeanFactory beans, Environment environment) {
    this.beans = beans;
    List<String> names =
        Binder.get(environment).bind(LOCAL, Bindable.listOf(String.class)).orElse(List.of());
    localNames = requireNonNull(names).toArray(String[]::new);
  }

  @Override
  public Object postProcessBeforeInitialization(Object bean, String name) {
    return share(bean, name);
  }

  /** Meets the bean's proxy, if it has one, or else the locks that it has made meanwhile. */
  @Override
  public Object postProcessAfterInitialization(Object bean, String name) {
    return share(bean, name);
  }

  private Object share(Object bean, String name) {
    if (beans.containsBeanDefinition(name)
        && beans.getMergedBeanDefinition(name).isSingleton()
        && !PatternMatchUtils.simpleMatch(localNames, name)) {
      // The class keeps unrelated applications apart. A proxy has a monitor of its own.
      Class<?> type = ClassUtils.getUserClass(bean);
      String proxy = type == bean.getClass() ? "" : ", proxy";
      Heap.shareMonitors(
          "the bean %s (%s%s)".formatted(name, type.getNestHost().getName(), proxy), bean);
    }
    return bean;
  }
}
