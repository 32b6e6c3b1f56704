package io.oneheap.spring.session;

import io.oneheap.RequestHooks;
import jakarta.servlet.ServletRegistration;
import jakarta.servlet.http.HttpServletMapping;
import jakarta.servlet.http.HttpServletRequest;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ClassUtils;

/**
 * Tells whether a request has run only code that the agent watches, besides the frameworks' own.
 * Watched code reports its calls of any other. So this looks at what the frameworks have called:
 * the filters and the handler that are on the stack, and what may have returned. Thread-safe.
 */
final class WatchedCode {
  /** The methods of filters. A container's own frames may be of any package. */
  private static final Pattern FILTERING = Pattern.compile("doFilter|lambda\\$");

  private static final String FIRST_FILTER = OneHeapSessionFilter.class.getName();

  private final RequestHooks hooks;
  private final @Nullable MvcCallbacks mvc;

  WatchedCode(RequestHooks hooks) {
    this.hooks = hooks;
    boolean hasMvc =
        ClassUtils.isPresent(
            "org.springframework.web.servlet.DispatcherServlet", getClass().getClassLoader());
    this.mvc = hasMvc ? new MvcCallbacks(this::isWhollyWatched) : null;
  }

  /** The refusal's causes count too, since it may have been wrapped on its way out. */
  boolean wasAllWatched(HttpServletRequest request, Throwable refusal) {
    List<StackTraceElement> frames =
        Causes.of(refusal).flatMap(WatchedCode::framesInRequest).toList();
    return !frames.isEmpty()
        && frames.stream().allMatch(frame -> isWatched(frame.getClassName()))
        && areFirstFiltersWatched(request)
        && hasWatchedServlet(request)
        && (mvc == null || mvc.wereAllWatched(request, refusal));
  }

  /**
   * Returns whether the agent has watched the filters that come before the starter's. They are on
   * this thread's stack, and have not been watched at all if no {@link FirstFilters} has listened.
   */
  boolean areFirstFiltersWatched(HttpServletRequest request) {
    List<StackTraceElement> all = List.of(new Throwable().getStackTrace());
    int own = all.stream().map(StackTraceElement::getClassName).toList().lastIndexOf(FIRST_FILTER);
    boolean wereWatched = FirstFilters.wereWatched(request);
    return own < 0
        || all.stream()
            .skip(own + 1L)
            .filter(frame -> FILTERING.matcher(frame.getMethodName()).lookingAt())
            .map(StackTraceElement::getClassName)
            .allMatch(name -> wereWatched ? isWatched(name) : hooks.isFrameworks(name));
  }

  /** Leaves out the container, and the filters that come before the starter's. */
  static Stream<StackTraceElement> framesInRequest(Throwable thrown) {
    List<StackTraceElement> all = List.of(thrown.getStackTrace());
    int outermost =
        all.stream().map(StackTraceElement::getClassName).toList().lastIndexOf(FIRST_FILTER);
    return all.stream().limit(outermost < 0 ? all.size() : outermost + 1);
  }

  /** A filter can meet a refusal after the servlet has returned. */
  private boolean hasWatchedServlet(HttpServletRequest request) {
    HttpServletMapping mapping = request.getHttpServletMapping();
    ServletRegistration servlet =
        mapping == null
            ? null
            : request.getServletContext().getServletRegistration(mapping.getServletName());
    return servlet != null && servlet.getClassName() != null && isWatched(servlet.getClassName());
  }

  private boolean isWhollyWatched(Class<?> type) {
    return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
        .allMatch(each -> isWatched(each.getName()));
  }

  private boolean isWatched(String className) {
    return hooks.isWatched(className);
  }
}
