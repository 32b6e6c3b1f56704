package io.oneheap.spring.output;

import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sends each call on an asynchronous response through its {@link Fence}. Once that has closed, this
 * acts as an empty 500 that has been sent. So a thread gets as far as its output, which throws
 * {@code IOException}.
 */
public final class FencedResponse extends HttpServletResponseWrapper {
  /** A container must find its own response under the wrappers, and replaces it for an include. */
  private final HttpServletResponseWrapper inner;

  private final Fence fence;

  public FencedResponse(HttpServletResponse response, Fence fence) {
    this(fence, new HttpServletResponseWrapper(response));
  }

  private FencedResponse(Fence fence, HttpServletResponseWrapper inner) {
    super(inner);
    this.inner = inner;
    this.fence = fence;
    fence.whenAsync(this::guard);
  }

  private void guard() {
    super.setResponse(
        fence.proxy(
            HttpServletResponse.class,
            (method, arguments) ->
                fence.isEnding() && isSetter(method)
                    ? null
                    : Fence.invoke(method, inner, arguments),
            FencedResponse::answerAsSent));
  }

  private static boolean isSetter(Method method) {
    return method.getReturnType() == void.class && !Fence.doesIo(method);
  }

  private static @Nullable Object answerAsSent(Method method, Object @Nullable [] arguments)
      throws Exception {
    return switch (method.getName()) {
      case "isCommitted" -> true;
      case "getStatus" -> SC_INTERNAL_SERVER_ERROR;
      case "getBufferSize" -> 0;
      case "containsHeader" -> false;
      case "getHeader", "getContentType", "getTrailerFields" -> null;
      case "getHeaders", "getHeaderNames" -> List.of();
      case "getCharacterEncoding" -> "ISO-8859-1";
      case "getLocale" -> Locale.getDefault();
      case "encodeURL", "encodeRedirectURL" -> Objects.requireNonNull(arguments)[0];
      default -> {
        if (!isSetter(method)) {
          throw Fence.refusalOf(method);
        }
        yield null;
      }
    };
  }

  @Override
  public ServletResponse getResponse() {
    return fence.isClosed() ? super.getResponse() : inner.getResponse();
  }

  @Override
  public void setResponse(ServletResponse response) {
    inner.setResponse(response);
  }

  @Override
  public boolean isWrapperFor(ServletResponse wrapped) {
    return inner.isWrapperFor(wrapped);
  }

  @Override
  public boolean isWrapperFor(Class<?> type) {
    return inner.isWrapperFor(type);
  }
}
