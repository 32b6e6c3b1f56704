package io.oneheap.spring.session;

import org.springframework.session.security.SpringSessionBackedSessionRegistry;

/** As in Spring Security's own registry, a new login is not expired, even if it keeps its id. */
final class LoginRegistry extends SpringSessionBackedSessionRegistry<OneHeapSession> {
  private final Store store;

  LoginRegistry(OneHeapSessionRepository repository) {
    super(repository);
    this.store = repository.store();
  }

  @Override
  public void registerNewSession(String sessionId, Object principal) {
    store.table().reinstate(sessionId);
  }
}
