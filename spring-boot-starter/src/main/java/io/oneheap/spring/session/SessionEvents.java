package io.oneheap.spring.session;

import static org.springframework.web.context.request.ServletRequestAttributes.DESTRUCTION_CALLBACK_NAME_PREFIX;

import jakarta.servlet.ServletContext;
import jakarta.servlet.http.HttpSessionBindingListener;
import java.util.function.Supplier;
import org.apache.commons.logging.Log;
import org.apache.commons.logging.LogFactory;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.session.Session;
import org.springframework.session.events.AbstractSessionEvent;

/** Tells the application about sessions. As in a container, its failures are only logged. */
record SessionEvents(
    ConfigurableApplicationContext context, Supplier<ServletContext> servletContext) {
  private static final Log LOG = LogFactory.getLog(SessionEvents.class);

  void publish(AbstractSessionEvent event) {
    logFailure(() -> context.publishEvent(event));
  }

  /** Destroys the session-scoped beans that asked for it, with this node's bean factory. */
  void destroyBeans(Session session) {
    for (String attribute : session.getAttributeNames()) {
      if (attribute.startsWith(DESTRUCTION_CALLBACK_NAME_PREFIX)) {
        String name = attribute.substring(DESTRUCTION_CALLBACK_NAME_PREFIX.length());
        logFailure(
            () -> context.getBeanFactory().destroyBean(name, session.getRequiredAttribute(name)));
      }
    }
  }

  /** Tells the attributes that listen for it that their session is ending. */
  void unbindAttributes(OneHeapSession session) {
    for (String name : session.getAttributeNames()) {
      if (session.readableAttribute(name) instanceof HttpSessionBindingListener listener) {
        new OneHeapHttpSession(session, session.getId(), false, servletContext.get(), () -> {})
            .tellUnbound(name, listener);
      }
    }
  }

  static void logFailure(Runnable listener) {
    try {
      listener.run();
    } catch (RuntimeException | LinkageError e) {
      LOG.error("A web session's listener failed", e);
    }
  }
}
