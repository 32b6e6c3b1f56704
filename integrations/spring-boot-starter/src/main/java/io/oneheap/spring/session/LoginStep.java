package io.oneheap.spring.session;

/** The steps of Spring Security's login that reach a session through ordinary calls. */
enum LoginStep {
  COUNT_SESSIONS("ConcurrentSessionControlAuthenticationStrategy"),
  CHANGE_ID("AbstractSessionFixationProtectionStrategy");

  /** By name, since an application without Spring Security lacks the class. */
  private final String className;

  LoginStep(String simpleName) {
    this.className = "org.springframework.security.web.authentication.session." + simpleName;
  }

  /** Returns whether this thread is in that step. */
  boolean isUnderWay() {
    return StackWalker.getInstance()
        .walk(all -> all.anyMatch(it -> it.getClassName().equals(className)));
  }
}
