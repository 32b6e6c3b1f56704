package io.oneheap.spring.session;

import java.lang.StackWalker.StackFrame;
import java.util.function.Predicate;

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

  /** Returns whether this thread is in that step, which no filter is nested in. */
  boolean isUnderWay() {
    return innermost(it -> it.equals(className) || isFilter(it)).equals(className);
  }

  /**
   * Returns whether the innermost filter is one whose request does nothing but log in, as with a
   * form or OAuth 2.
   */
  static boolean isInLoginFilter() {
    return innermost(LoginStep::isFilter).equals(LOGIN_FILTER);
  }

  private static boolean isFilter(String className) {
    return className.endsWith("Filter");
  }

  /** Returns the first such class on the stack, or an empty text. */
  private static String innermost(Predicate<String> isSought) {
    return StackWalker.getInstance()
        .walk(all -> all.map(StackFrame::getClassName).filter(isSought).findFirst())
        .orElse("");
  }
}
