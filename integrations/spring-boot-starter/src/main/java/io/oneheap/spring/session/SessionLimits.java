package io.oneheap.spring.session;

import io.oneheap.HeapSetupException;
import jakarta.servlet.Filter;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.SmartInitializingSingleton;
import org.springframework.security.core.session.SessionRegistryImpl;
import org.springframework.security.web.SecurityFilterChain;
import org.springframework.security.web.session.ConcurrentSessionFilter;

/** Refuses Spring Security's {@code maximumSessions} on a registry in one node's memory. */
record SessionLimits(ObjectProvider<SecurityFilterChain> chains)
    implements SmartInitializingSingleton {
  @Override
  public void afterSingletonsInstantiated() {
    if (chains.stream().flatMap(chain -> chain.getFilters().stream()).anyMatch(this::isLocal)) {
      throw new HeapSetupException(
          "Spring Security limits each user's sessions with a SessionRegistryImpl, which knows only"
              + " this node's logins. Remove it, and the starter supplies a"
              + " SpringSessionBackedSessionRegistry.");
    }
  }

  private boolean isLocal(Filter filter) {
    return filter instanceof ConcurrentSessionFilter
        && new DirectFieldAccessor(filter).getPropertyValue("sessionRegistry")
            instanceof SessionRegistryImpl;
  }
}
