package io.oneheap.spring.session;

import jakarta.servlet.DispatcherType;
import jakarta.servlet.ServletContext;
import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.WriteListener;
import jakarta.servlet.http.Cookie;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.lang.reflect.Array;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A request of the {@link Rehearsal}, which no container knows. Its response goes nowhere. */
final class RehearsedRequest extends HttpServletRequestWrapper {
  private static final HttpServletRequest BLANK_REQUEST = blank(HttpServletRequest.class);
  private static final HttpServletResponse BLANK_RESPONSE = blank(HttpServletResponse.class);

  private final Map<String, Object> attributes = new HashMap<>();
  private final ServletContext context;
  private final Cookie[] cookies;

  RehearsedRequest(ServletContext context, String sessionId) {
    super(BLANK_REQUEST);
    this.context = context;
    byte[] id = sessionId.getBytes(StandardCharsets.US_ASCII);
    cookies = new Cookie[] {new Cookie("SESSION", Base64.getEncoder().encodeToString(id))};
  }

  /** Each of its methods returns null, zero, false or an empty collection. */
  static <T> T blank(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (self, method, arguments) -> {
              Class<?> result = method.getReturnType();
              if (result == Collection.class) {
                return List.of();
              }
              return result == void.class ? null : Array.get(Array.newInstance(result, 1), 0);
            }));
  }

  HttpServletResponse response() {
    return new HttpServletResponseWrapper(BLANK_RESPONSE) {
      @Override
      public int getBufferSize() {
        return 8192;
      }

      @Override
      public ServletOutputStream getOutputStream() {
        return new Nowhere();
      }
    };
  }

  private static final class Nowhere extends ServletOutputStream {
    @Override
    public void write(int value) {}

    @Override
    public void write(byte[] bytes, int offset, int length) {}

    @Override
    public boolean isReady() {
      return true;
    }

    @Override
    public void setWriteListener(WriteListener listener) {}
  }

  @Override
  public Cookie[] getCookies() {
    return cookies.clone();
  }

  @Override
  public DispatcherType getDispatcherType() {
    return DispatcherType.REQUEST;
  }

  @Override
  public ServletContext getServletContext() {
    return context;
  }

  @Override
  public String getContextPath() {
    return "";
  }

  @Override
  public @Nullable Object getAttribute(String name) {
    return attributes.get(name);
  }

  @Override
  public void setAttribute(String name, Object value) {
    attributes.put(name, value);
  }

  @Override
  public void removeAttribute(String name) {
    attributes.remove(name);
  }
}
