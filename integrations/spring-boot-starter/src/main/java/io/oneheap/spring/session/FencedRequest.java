package io.oneheap.spring.session;

import jakarta.servlet.ServletInputStream;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.reflect.Method;
import java.util.Collections;
import java.util.Enumeration;
import org.jspecify.annotations.Nullable;

/** Sends each call on a request through its {@link Fence}. Once that has closed, they throw. */
final class FencedRequest extends HttpServletRequestWrapper {
  /** A container must find its own request under the wrappers, and replaces it for a forward. */
  private final HttpServletRequestWrapper inner;

  private final Fence fence;
  private final ResponseGate gate;

  FencedRequest(HttpServletRequest request, Fence fence, ResponseGate gate) {
    this(fence, gate, new HttpServletRequestWrapper(request));
  }

  private FencedRequest(Fence fence, ResponseGate gate, HttpServletRequestWrapper inner) {
    super(
        fence.proxy(
            HttpServletRequest.class,
            (method, arguments) -> detached(method, Fence.invoke(method, inner, arguments)),
            (method, arguments) -> refuse(method)));
    this.inner = inner;
    this.fence = fence;
    this.gate = gate;
  }

  /** Tomcat's enumerations read its headers as they go. */
  private static @Nullable Object detached(Method method, @Nullable Object result) {
    return method.getReturnType() == Enumeration.class && result instanceof Enumeration<?> live
        ? Collections.enumeration(Collections.list(live))
        : result;
  }

  private static Object refuse(Method method) throws Exception {
    if (method.getName().equals("isAsyncStarted")) {
      return false;
    }
    throw Fence.refusalOf(method);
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
