package io.oneheap.spring.session;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.springframework.security.core.session.SessionInformation;
import org.springframework.session.security.SpringSessionBackedSessionRegistry;

/** As in Spring Security's own registry, a new login is not expired, even if it keeps its id. */
final class LoginRegistry extends SpringSessionBackedSessionRegistry<OneHeapSession> {
  private final OneHeapSessionRepository repository;

  LoginRegistry(OneHeapSessionRepository repository) {
    super(repository);
    this.repository = repository;
  }

  @Override
  public List<SessionInformation> getAllSessions(Object principal, boolean includeExpired) {
    Map<String, SessionInformation> all = new LinkedHashMap<>();
    super.getAllSessions(principal, true).forEach(login -> all.put(login.getSessionId(), login));
    for (OneHeapSession session : repository.findByAliasesOf(principal)) {
      all.computeIfAbsent(session.getId(), this::getSessionInformation);
    }
    all.values().removeIf(login -> !includeExpired && login.isExpired());
    return new ArrayList<>(all.values()); // Spring Security sorts it.
  }

  @Override
  public void registerNewSession(String sessionId, Object principal) {
    repository.store().table().reinstate(sessionId);
  }
}
