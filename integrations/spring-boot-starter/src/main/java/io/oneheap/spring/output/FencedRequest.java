package io.oneheap.spring.output;

import jakarta.servlet.ServletInputStream;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.reflect.Method;
import java.util.Collections;
import java.util.Enumeration;
import java.util.Locale;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends each call on an asynchronous request through its {@link Fence}. Once that has closed, they
 * throw.
 */
public final class FencedRequest extends HttpServletRequestWrapper {
  /** A container must find its own request under the wrappers, and replaces it for a forward. */
  private final HttpServletRequestWrapper inner;

  private final Fence fence;
  private final ResponseGate gate;

  public FencedRequest(HttpServletRequest request, Fence fence, ResponseGate gate) {
    this(fence, gate, new HttpServletRequestWrapper(request));
  }

  private FencedRequest(Fence fence, ResponseGate gate, HttpServletRequestWrapper inner) {
    super(inner);
    this.inner = inner;
    this.fence = fence;
    this.gate = gate;
    fence.whenAsync(this::guard);
  }

  private void guard() {
    super.setRequest(
        fence.proxy(
            HttpServletRequest.class,
            (method, arguments) -> Fence.invoke(method, inner, arguments),
            (method, arguments) -> refuse(method)));
  }

  /** Tomcat's enumerations read its headers as they go. */
  private <T> Enumeration<T> detached(Supplier<Enumeration<T>> live) {
    return fence.pass(
        () -> copyOf(live.get()),
        () -> {
          throw Fence.uncheckedRefusal();
        });
  }

  /** The servlet API lets a request give null for its headers. */
  @SuppressWarnings("NullAway")
  private static <T> Enumeration<T> copyOf(@Nullable Enumeration<T> live) {
    return live == null ? null : Collections.enumeration(Collections.list(live));
  }

  private static Object refuse(Method method) throws Exception {
    if (method.getName().equals("isAsyncStarted")) {
      return false;
    }
    throw Fence.refusalOf(method);
  }

  @Override
  public Enumeration<String> getHeaders(String name) {
    return detached(() -> inner.getHeaders(name));
  }

  @Override
  public Enumeration<String> getHeaderNames() {
    return detached(() -> inner.getHeaderNames());
  }

  @Override
  public Enumeration<String> getParameterNames() {
    return detached(() -> inner.getParameterNames());
  }

  @Override
  public Enumeration<String> getAttributeNames() {
    return detached(() -> inner.getAttributeNames());
  }

  @Override
  public Enumeration<Locale> getLocales() {
    return detached(() -> inner.getLocales());
  }

  @Override
  public ServletInputStream getInputStream() throws IOException {
    return new FencedBody.Bytes(super.getInputStream(), gate);
  }

  @Override
  public BufferedReader getReader() throws IOException {
    return new FencedBody.Text(super.getReader(), gate);
  }

  @Override
  public ServletRequest getRequest() {
    return fence.isClosed() ? super.getRequest() : inner.getRequest();
  }

  @Override
  public void setRequest(ServletRequest request) {
    inner.setRequest(request);
  }

  @Override
  public boolean isWrapperFor(ServletRequest wrapped) {
    return inner.isWrapperFor(wrapped);
  }

  @Override
  public boolean isWrapperFor(Class<?> type) {
    return inner.isWrapperFor(type);
  }
}
