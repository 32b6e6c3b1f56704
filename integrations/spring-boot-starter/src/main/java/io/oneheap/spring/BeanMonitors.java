package io.oneheap.spring;

import static java.util.Objects.requireNonNull;

import io.oneheap.Heap;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.boot.context.properties.bind.Bindable;
import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.core.env.Environment;
import org.springframework.util.ClassUtils;
import org.springframework.util.PatternMatchUtils;
import org.springframework.util.StringUtils;

/**
 * Has each singleton bean's monitors keep out the threads of every node, as they would in one JVM.
 * It has no order, so it comes before a bean's own initialization, and after its proxies are made.
 */
final class BeanMonitors implements BeanPostProcessor {
  private static final String LOCAL = "oneheap.beans.local-monitors";
  private static final String NAME = "the bean %s (%s%s)";

  private final Heap.@Nullable Connector agent =
      ServiceLoader.load(Heap.Connector.class, Heap.class.getClassLoader())
          .findFirst()
          .orElse(null);

  /** By name, the beans between the two looks. The second may be shown only a proxy. */
  private final Map<String, Object> initializing = new ConcurrentHashMap<>();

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
    if (isSingleton(name)) {
      initializing.put(name, bean);
      share(bean, name);
    }
    return bean;
  }

  /** Meets the locks that the bean has made meanwhile, and its proxy if it has one. */
  @Override
  public Object postProcessAfterInitialization(Object bean, String name) {
    Object target = initializing.remove(name);
    if (target != null && target != bean) {
      share(target, name);
    }
    if (isSingleton(name)) {
      share(bean, name);
    }
    return bean;
  }

  private boolean isSingleton(String name) {
    return beans.containsBeanDefinition(name) && beans.getMergedBeanDefinition(name).isSingleton();
  }

  private void share(Object bean, String name) {
    if (agent == null) {
      return;
    } else if (PatternMatchUtils.simpleMatch(localNames, name)) {
      agent.keepMonitorLocal(bean);
      return;
    }
    Class<?> type = ClassUtils.getUserClass(bean);
    String proxy = type == bean.getClass() ? "" : ", proxy"; // It has a monitor of its own.
    // The class keeps unrelated applications apart.
    agent.shareMonitors(NAME.formatted(name, type.getNestHost().getName(), proxy), bean);
    String first = agent.firstNameOf(type);
    if (!first.equals(type.getName())) {
      String firstHost = first.replaceFirst("\\$.*", "");
      agent.shareMonitors(NAME.formatted(name, firstHost, proxy), bean);
      agent.shareMonitors(NAME.formatted(nameBefore(name, type, first), firstHost, proxy), bean);
    }
  }

  /** Returns the name that a bean had before its class was renamed, if it goes by its class. */
  private static String nameBefore(String name, Class<?> type, String firstClass) {
    if (name.equals(type.getName())) {
      return firstClass;
    }
    return name.equals(defaultName(type.getName())) ? defaultName(firstClass) : name;
  }

  /** Does what Spring's {@code AnnotationBeanNameGenerator} does. */
  private static String defaultName(String className) {
    return StringUtils.uncapitalizeAsProperty(ClassUtils.getShortName(className));
  }
}
