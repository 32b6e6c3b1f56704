package io.oneheap.spring.session;

import jakarta.servlet.ServletContext;
import jakarta.servlet.http.HttpSession;
import jakarta.servlet.http.HttpSessionAttributeListener;
import jakarta.servlet.http.HttpSessionBindingEvent;
import jakarta.servlet.http.HttpSessionBindingListener;
import jakarta.servlet.http.HttpSessionEvent;
import jakarta.servlet.http.HttpSessionIdListener;
import jakarta.servlet.http.HttpSessionListener;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.logging.Log;
import org.apache.commons.logging.LogFactory;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.config.ConfigurableBeanFactory;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.session.events.AbstractSessionEvent;
import org.springframework.session.events.SessionCreatedEvent;
import org.springframework.session.events.SessionDeletedEvent;
import org.springframework.session.events.SessionExpiredEvent;

/**
 * Tells the application about sessions. As in a container, its failures are only logged.
 *
 * @param spring null in an application without Spring
 * @param listeners listeners of any kind, of which those to sessions are told
 */
record SessionEvents(
    @Nullable ConfigurableApplicationContext spring,
    Supplier<ServletContext> servletContext,
    Supplier<List<Object>> listeners) {
  private static final Log LOG = LogFactory.getLog(SessionEvents.class);

  /** Spelt out, since an application without Spring MVC lacks the class. */
  static final String DESTRUCTION_CALLBACK_NAME_PREFIX =
      "org.springframework.web.context.request.ServletRequestAttributes.DESTRUCTION_CALLBACK.";

  void created(OneHeapSession session) {
    publish(new SessionCreatedEvent(this, session));
    tell(
        HttpSessionListener.class,
        listener -> listener.sessionCreated(new HttpSessionEvent(view(session))));
  }

  void idChanged(HttpSession session, String oldId) {
    tell(
        HttpSessionIdListener.class,
        listener -> listener.sessionIdChanged(new HttpSessionEvent(session), oldId));
  }

  /** The session can still be read. */
  void ending(OneHeapSession session, boolean expired) {
    publish(
        expired ? new SessionExpiredEvent(this, session) : new SessionDeletedEvent(this, session));
    tell(
        HttpSessionListener.class,
        listener -> listener.sessionDestroyed(new HttpSessionEvent(view(session))));
    for (String name : session.getAttributeNames()) {
      if (name.startsWith(DESTRUCTION_CALLBACK_NAME_PREFIX)) {
        String bean = name.substring(DESTRUCTION_CALLBACK_NAME_PREFIX.length());
        logFailure(() -> factoryOf(bean).destroyBean(bean, session.getRequiredAttribute(bean)));
      }
    }
    for (String name : session.getAttributeNames()) {
      logFailure(
          () -> attributeChanged(view(session), name, session.readableAttribute(name), null));
    }
  }

  /** Each {@code DispatcherServlet} publishes a context of its own. */
  private ConfigurableBeanFactory factoryOf(String bean) {
    ServletContext application = servletContext.get();
    Stream<Object> published =
        Collections.list(application.getAttributeNames()).stream().map(application::getAttribute);
    return Stream.concat(Stream.ofNullable(spring), published)
        .flatMap(
            each ->
                Stream.iterate(asContext(each), Objects::nonNull, it -> asContext(it.getParent())))
        .filter(context -> context.isActive() && context.containsBeanDefinition(bean))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "The session's bean \"%s\" cannot be destroyed, since no running context defines it. Load its DispatcherServlet at start-up."
                        .formatted(bean)))
        .getBeanFactory();
  }

  private static @Nullable ConfigurableApplicationContext asContext(@Nullable Object object) {
    return object instanceof ConfigurableApplicationContext context ? context : null;
  }

  /** A null value means that there was, or is, no such attribute. */
  @SuppressWarnings("ReferenceEquality") // An object that is set again stays bound.
  void attributeChanged(
      HttpSession session, String name, @Nullable Object old, @Nullable Object value) {
    if (old != value) {
      unbind(session, name, old);
      if (value instanceof HttpSessionBindingListener listener) {
        logFailure(() -> listener.valueBound(new HttpSessionBindingEvent(session, name, value)));
      }
    }
    tell(
        HttpSessionAttributeListener.class,
        listener -> {
          if (old != null && value != null) {
            listener.attributeReplaced(new HttpSessionBindingEvent(session, name, old));
          } else if (old != null) {
            listener.attributeRemoved(new HttpSessionBindingEvent(session, name, old));
          } else if (value != null) {
            listener.attributeAdded(new HttpSessionBindingEvent(session, name, value));
          }
        });
  }

  /** Returns whether these differ, and some listener hears when one replaces the other. */
  @SuppressWarnings("ReferenceEquality")
  boolean hearOfChange(@Nullable Object old, @Nullable Object value) {
    return old != value
        && (old instanceof HttpSessionBindingListener
            || value instanceof HttpSessionBindingListener
            || listeners.get().stream().anyMatch(HttpSessionAttributeListener.class::isInstance));
  }

  static void unbind(HttpSession session, String name, @Nullable Object value) {
    if (value instanceof HttpSessionBindingListener listener) {
      logFailure(() -> listener.valueUnbound(new HttpSessionBindingEvent(session, name, value)));
    }
  }

  private HttpSession view(OneHeapSession session) {
    return OneHeapHttpSession.of(
        session, session.getId(), false, servletContext.get(), Runnable::run);
  }

  private void publish(AbstractSessionEvent event) {
    ConfigurableApplicationContext context = spring;
    if (context != null) {
      logFailure(() -> context.publishEvent(event));
    }
  }

  private <T> void tell(Class<T> type, Consumer<T> call) {
    for (Object listener : listeners.get()) {
      if (type.isInstance(listener)) {
        logFailure(() -> call.accept(type.cast(listener)));
      }
    }
  }

  private static void logFailure(Runnable listener) {
    try {
      listener.run();
    } catch (Throwable e) { // Kotlin and Lombok throw checked ones too.
      LOG.error("A web session's listener failed", e);
    }
  }
}
