package io.oneheap.spring.session;

import java.lang.StackWalker.StackFrame;

/** The steps of Spring Security's login that reach a session through ordinary calls. */
enum LoginStep {
  COUNT_SESSIONS("ConcurrentSessionControlAuthenticationStrategy"),
  CHANGE_ID("AbstractSessionFixationProtectionStrategy");

  private static final String LOGIN_FILTER =
      "org.springframework.security.web.authentication.AbstractAuthenticationProcessingFilter";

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

  /**
   * Returns whether the innermost filter is one whose request does nothing but log in, as with a
   * form or OAuth 2.
   */
  static boolean isInLoginFilter() {
    return StackWalker.getInstance()
        .walk(
            all ->
                all.map(StackFrame::getClassName).filter(it -> it.endsWith("Filter")).findFirst())
        .filter(LOGIN_FILTER::equals)
        .isPresent();
  }
}
