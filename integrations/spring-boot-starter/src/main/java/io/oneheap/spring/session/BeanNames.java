package io.oneheap.spring.session;

import io.oneheap.BatchRefusedException;
import io.oneheap.FrameworkHooks;
import io.oneheap.Heap;
import io.oneheap.HeapSetupException;
import io.oneheap.spring.stored.SessionTable;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.context.ApplicationEvent;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.event.ContextRefreshedEvent;
import org.springframework.util.ClassUtils;
import org.springframework.util.StringUtils;

/**
 * Keeps a session-scoped bean in one attribute when its class is renamed. Spring names the
 * attribute after the bean, and by default the bean after its class. So the first node to have such
 * a bean saves that name in a root, which later releases find by the class's first name.
 * Thread-safe.
 */
final class BeanNames {
  private static final String PROXIED = "scopedTarget.";
  private static final int SAMPLED_SESSIONS = 1000;

  private final Heap heap;
  private final String prefix;
  private final SessionTable table;
  private final FrameworkHooks.Classes classes;

  /** By today's name, those that a session may have it under. A new attribute gets the first. */
  private final Map<String, List<String>> storedNames = new ConcurrentHashMap<>();

  BeanNames(Heap heap, String prefix, SessionTable table, FrameworkHooks.Classes classes) {
    this.heap = heap;
    this.prefix = prefix;
    this.table = table;
    this.classes = classes;
  }

  /** Returns a session's attributes under today's names. */
  Map<String, Object> viewOf(Map<String, Object> attributes) {
    return storedNames.isEmpty() ? attributes : new RenamedAttributes(attributes, storedNames);
  }

  /** Names the beans of a context, and of each child as that starts. */
  void follow(ConfigurableApplicationContext context) {
    nameAllIn(context.getBeanFactory());
    context.addApplicationListener(
        (ApplicationEvent event) -> {
          if (event instanceof ContextRefreshedEvent started
              && started.getApplicationContext() instanceof ConfigurableApplicationContext child
              && !child.equals(context)) {
            nameAllIn(child.getBeanFactory());
          }
        });
  }

  private void nameAllIn(ConfigurableListableBeanFactory beans) {
    for (String bean : beans.getBeanDefinitionNames()) {
      boolean isInSession = "session".equals(beans.getBeanDefinition(bean).getScope());
      Class<?> type = isInSession ? beans.getType(bean, false) : null;
      if (type != null) {
        name(bean, ClassUtils.getUserClass(type).getName(), beans);
      }
    }
  }

  private void name(String bean, String type, ConfigurableListableBeanFactory beans) {
    String proxied = bean.startsWith(PROXIED) ? PROXIED : "";
    boolean isQualified = bean.equals(proxied + type);
    if (!isQualified && !bean.equals(proxied + defaultName(type))) {
      return; // The program has chosen it.
    }
    String firstType = classes.storedName(type);
    String first = proxied + (isQualified ? firstType : defaultName(firstType));
    String saved = savedName(firstType, first, bean, beans.containsBean(first));
    if (!saved.equals(bean) && beans.containsBean(saved)) {
      throw new HeapSetupException(
          ("Sessions hold the bean of the renamed class %s as \"%s\", which is now another bean's"
                  + " name. Give that other bean a new name.")
              .formatted(type, saved));
    }
    List<String> names =
        Stream.of(saved, bean, beans.containsBean(first) ? bean : first).distinct().toList();
    if (names.size() > 1) {
      String callback = SessionEvents.DESTRUCTION_CALLBACK_NAME_PREFIX;
      storedNames.put(bean, names);
      storedNames.put(callback + bean, names.stream().map(callback::concat).toList());
    }
  }

  private static String defaultName(String type) {
    return StringUtils.uncapitalizeAsProperty(ClassUtils.getShortName(type));
  }

  private String savedName(String firstType, String first, String bean, boolean isFirstTaken) {
    try {
      return heap.root(
          "%s/bean %s (%s)".formatted(prefix, first, firstType),
          () -> isFirstTaken ? bean : nameInUse(first, bean));
    } catch (BatchRefusedException e) {
      return bean; // A node must start though the heap is full.
    }
  }

  /** Release 0.3.0 saved no name, and its nodes may have had the class from before or after. */
  private String nameInUse(String first, String today) {
    Set<String> inUse =
        table.stream()
            .limit(SAMPLED_SESSIONS)
            .flatMap(session -> Stream.ofNullable(session.attributes()))
            .flatMap(attributes -> Stream.of(first, today).filter(attributes::containsKey))
            .collect(Collectors.toSet());
    return inUse.equals(Set.of(first)) ? first : today;
  }
}
