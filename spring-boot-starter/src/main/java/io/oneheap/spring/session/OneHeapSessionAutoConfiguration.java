package io.oneheap.spring.session;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.oneheap.Heap;
import io.oneheap.spring.OneHeapAutoConfiguration;
import io.oneheap.spring.copy.Copier;
import io.oneheap.spring.stored.SessionTable;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.http.HttpSessionListener;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.AutoConfigurationPackages;
import org.springframework.boot.autoconfigure.condition.ConditionalOnBean;
import org.springframework.boot.autoconfigure.condition.ConditionalOnBooleanProperty;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.autoconfigure.condition.ConditionalOnWebApplication;
import org.springframework.boot.context.properties.EnableConfigurationProperties;
import org.springframework.boot.session.autoconfigure.SessionAutoConfiguration;
import org.springframework.boot.session.autoconfigure.SessionProperties;
import org.springframework.boot.session.autoconfigure.SessionTimeout;
import org.springframework.boot.session.autoconfigure.SessionsEndpointAutoConfiguration;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.session.MapSession;
import org.springframework.session.SessionIdGenerator;
import org.springframework.session.SessionRepository;
import org.springframework.session.UuidSessionIdGenerator;
import org.springframework.session.web.http.CookieHttpSessionIdResolver;
import org.springframework.session.web.http.CookieSerializer;
import org.springframework.session.web.http.HttpSessionIdResolver;
import org.springframework.session.web.http.SessionEventHttpSessionListenerAdapter;

/** Keeps a servlet application's sessions in the heap, unless it has another session store. */
@AutoConfiguration(
    after = OneHeapAutoConfiguration.class,
    before = {SessionAutoConfiguration.class, SessionsEndpointAutoConfiguration.class})
@ConditionalOnWebApplication(type = ConditionalOnWebApplication.Type.SERVLET)
@ConditionalOnBooleanProperty(name = "oneheap.session.enabled", matchIfMissing = true)
@ConditionalOnBean(Heap.class)
@ConditionalOnMissingBean(SessionRepository.class)
@EnableConfigurationProperties(OneHeapSessionProperties.class)
public final class OneHeapSessionAutoConfiguration {
  private final Heap heap;
  private final OneHeapSessionProperties properties;
  private final ConfigurableApplicationContext context;
  private final String namespace;

  OneHeapSessionAutoConfiguration(
      Heap heap, OneHeapSessionProperties properties, ConfigurableApplicationContext context) {
    this.heap = heap;
    this.properties = properties;
    this.context = context;
    this.namespace =
        requireNonNullElse(
            properties.namespace(),
            context.getEnvironment().getProperty("spring.application.name", "application"));
  }

  @Bean
  OneHeapSessionRepository sessionRepository(
      SessionTimeout timeout, ObjectProvider<SessionIdGenerator> ids) {
    List<String> copied = new ArrayList<>(properties.copiedPackages());
    if (AutoConfigurationPackages.has(context)) {
      copied.addAll(AutoConfigurationPackages.get(context));
    }
    return new OneHeapSessionRepository(
        new Store(
            new SessionTable(heap, namespace),
            new SessionLocks(heap, properties.lockTimeout()),
            new Copier(copied, requireNonNull(context.getClassLoader())),
            ids.getIfAvailable(UuidSessionIdGenerator::getInstance),
            new SessionEvents(context),
            requireNonNullElse(timeout.getTimeout(), MapSession.DEFAULT_MAX_INACTIVE_INTERVAL)));
  }

  @Bean
  FilterRegistrationBean<OneHeapSessionFilter> oneHeapSessionFilter(
      OneHeapSessionRepository repository,
      SessionProperties session,
      ObjectProvider<HttpSessionIdResolver> idResolver,
      ObjectProvider<CookieSerializer> cookies) {
    CookieHttpSessionIdResolver byCookie = new CookieHttpSessionIdResolver();
    cookies.ifAvailable(byCookie::setCookieSerializer);
    FilterRegistrationBean<OneHeapSessionFilter> filter =
        new FilterRegistrationBean<>(
            new OneHeapSessionFilter(
                repository.store(), idResolver.getIfAvailable(() -> byCookie)));
    EnumSet<DispatcherType> types = EnumSet.noneOf(DispatcherType.class);
    session
        .getServlet()
        .getFilterDispatcherTypes()
        .forEach(type -> types.add(DispatcherType.valueOf(type.name())));
    filter.setDispatcherTypes(types);
    filter.setOrder(session.getServlet().getFilterOrder());
    return filter;
  }

  @Bean
  SessionEventHttpSessionListenerAdapter sessionEventHttpSessionListenerAdapter(
      ObjectProvider<HttpSessionListener> listeners) {
    return new SessionEventHttpSessionListenerAdapter(listeners.orderedStream().toList());
  }

  @Bean
  Sweeper oneHeapSessionSweeper(OneHeapSessionRepository repository) {
    return new Sweeper(repository.store(), heap.lock("web sessions/" + namespace + "/expiry"));
  }
}
