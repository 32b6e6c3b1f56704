package io.oneheap.spring.session;

import io.oneheap.spring.session.Login.RegistryUse;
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
    note(sessionId, RegistryUse.REGISTERED);
  }

  /** The session may have no aliases yet, if an earlier release stored it. */
  @Override
  public void refreshLastRequest(String sessionId) {
    note(sessionId, RegistryUse.CHECKED);
  }

  private void note(String id, RegistryUse use) {
    Visit visit = repository.store().visits().current();
    if (visit != null) {
      visit.allSessions().filter(it -> it.getId().equals(id)).forEach(it -> it.index().note(use));
    }
  }
}
