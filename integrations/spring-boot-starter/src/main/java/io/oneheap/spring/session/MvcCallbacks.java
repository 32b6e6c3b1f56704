package io.oneheap.spring.session;

import static java.util.Objects.requireNonNull;
import static org.springframework.beans.factory.BeanFactoryUtils.beanNamesForAnnotationIncludingAncestors;
import static org.springframework.beans.factory.BeanFactoryUtils.beansOfTypeIncludingAncestors;

import jakarta.servlet.http.HttpServletRequest;
import java.lang.annotation.Annotation;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.springframework.aop.framework.AopProxyUtils;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.context.ApplicationContext;
import org.springframework.core.MethodIntrospector;
import org.springframework.util.ClassUtils;
import org.springframework.web.bind.annotation.ControllerAdvice;
import org.springframework.web.method.HandlerMethod;
import org.springframework.web.servlet.DispatcherServlet;
import org.springframework.web.servlet.HandlerMapping;
import org.springframework.web.servlet.handler.AbstractHandlerMapping;
import org.springframework.web.servlet.handler.MappedInterceptor;
import org.springframework.web.servlet.handler.WebRequestHandlerInterceptorAdapter;
import org.springframework.web.servlet.mvc.method.annotation.RequestMappingHandlerAdapter;

/**
 * The application's code that Spring MVC may have called for a request, and that no stack shows
 * once it has returned. Thread-safe.
 */
final class MvcCallbacks {
  private static final String ASPECT = "org.aspectj.lang.annotation.Aspect";

  /** Which of one context's kinds of callback are all watched. */
  private record Watched(boolean aroundHandlers, boolean aspects) {}

  private final Predicate<Class<?>> isWatched;
  private final Map<ApplicationContext, Watched> contexts = new ConcurrentHashMap<>();

  MvcCallbacks(Predicate<Class<?>> isWatched) {
    this.isWatched = isWatched;
  }

  boolean wereAllWatched(HttpServletRequest request, Throwable refusal) {
    Object handler = request.getAttribute(HandlerMapping.BEST_MATCHING_HANDLER_ATTRIBUTE);
    if (handler == null
        || !(request.getAttribute(DispatcherServlet.WEB_APPLICATION_CONTEXT_ATTRIBUTE)
            instanceof ApplicationContext context)) {
      return true; // Spring calls none of them before it has chosen a handler.
    }
    Watched watched = contexts.get(context);
    if (watched == null) {
      watched = look(context); // Outside the map's lock, since Spring may make a bean.
      contexts.put(context, watched);
    }
    Throwable first = Causes.of(refusal).reduce((outer, cause) -> cause).orElseThrow();
    List<String> calls =
        WatchedCode.framesInRequest(first)
            .map(frame -> frame.getClassName() + "." + frame.getMethodName())
            .toList();
    boolean isForwarded = count(calls, "DispatcherServlet.doDispatch") > 1;
    boolean isAdvised = count(calls, "org.springframework.aop.") > 0;
    return watched.aroundHandlers
        && (watched.aspects || !isAdvised)
        && !isForwarded
        && (handler instanceof HandlerMethod method
            ? isWatched.test(method.getBeanType()) || isYetToRun(method, calls)
            : isWatched.test(AopProxyUtils.ultimateTargetClass(handler)));
  }

  /** A session that a handler takes as an argument begins before the handler does. */
  private static boolean isYetToRun(HandlerMethod handler, List<String> calls) {
    return count(calls, "InvocableHandlerMethod.getMethodArgumentValues") > 0
        && count(calls, "RequestMappingHandlerAdapter.invokeHandlerMethod") > 0
        && Stream.of(
                RequestMappingHandlerAdapter.MODEL_ATTRIBUTE_METHODS,
                RequestMappingHandlerAdapter.INIT_BINDER_METHODS)
            .allMatch(
                kind -> MethodIntrospector.selectMethods(handler.getBeanType(), kind).isEmpty());
  }

  private static long count(List<String> calls, String part) {
    return calls.stream().filter(call -> call.contains(part)).count();
  }

  @SuppressWarnings("unchecked")
  private Watched look(ApplicationContext context) {
    Stream<Object> interceptors =
        beansOfTypeIncludingAncestors(context, AbstractHandlerMapping.class).values().stream()
            .flatMap(mapping -> Stream.ofNullable(mapping.getAdaptedInterceptors()))
            .flatMap(Stream::of)
            .map(MvcCallbacks::unwrapped);
    Stream<Object> resolvers =
        beansOfTypeIncludingAncestors(context, RequestMappingHandlerAdapter.class).values().stream()
            .flatMap(adapter -> Stream.ofNullable(adapter.getCustomArgumentResolvers()))
            .flatMap(List::stream);
    boolean aroundHandlers =
        Stream.concat(interceptors, resolvers)
                .allMatch(each -> isWatched.test(AopProxyUtils.ultimateTargetClass(each)))
            && areWatched(context, ControllerAdvice.class);
    ClassLoader loader = context.getClassLoader();
    return new Watched(
        aroundHandlers,
        !ClassUtils.isPresent(ASPECT, loader)
            || areWatched(
                context,
                (Class<? extends Annotation>) ClassUtils.resolveClassName(ASPECT, loader)));
  }

  private boolean areWatched(ApplicationContext context, Class<? extends Annotation> mark) {
    return Stream.of(beanNamesForAnnotationIncludingAncestors(context, mark))
        .map(context::getType)
        .filter(Objects::nonNull)
        .allMatch(isWatched);
  }

  private static Object unwrapped(Object interceptor) {
    if (interceptor instanceof MappedInterceptor mapped) {
      return unwrapped(mapped.getInterceptor());
    }
    return interceptor instanceof WebRequestHandlerInterceptorAdapter // It has no getter.
        ? requireNonNull(
            new DirectFieldAccessor(interceptor).getPropertyValue("requestInterceptor"))
        : interceptor;
  }
}
