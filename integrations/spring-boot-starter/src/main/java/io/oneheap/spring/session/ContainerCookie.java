package io.oneheap.spring.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.oneheap.spring.output.ServletContainer;
import jakarta.servlet.ServletContext;
import jakarta.servlet.http.Cookie;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.springframework.session.web.http.CookieSerializer;
import org.springframework.session.web.http.DefaultCookieSerializer;

/**
 * The container's session cookie under another name, with Spring Session's encoding of the id. The
 * container writes it, so its defaults for all cookies apply too. If nothing sets {@code SameSite},
 * it is {@code Lax}. Thread-safe.
 */
final class ContainerCookie implements CookieSerializer {
  private static final Pattern SAME_SITE = Pattern.compile("(?i); *SameSite=");

  private final DefaultCookieSerializer reader = new DefaultCookieSerializer();
  private final String name;
  private final String defaultPath;
  private final Map<String, String> attributes;

  ContainerCookie(ServletContext context, String name) {
    this.name = name;
    this.defaultPath = context.getContextPath().isEmpty() ? "/" : context.getContextPath();
    this.attributes = ServletContainer.cookieAttributes(context);
    reader.setCookieName(name);
  }

  @Override
  public void writeCookieValue(CookieValue value) {
    String id = value.getCookieValue();
    Cookie cookie = new Cookie(name, Base64.getEncoder().encodeToString(id.getBytes(UTF_8)));
    cookie.setPath(defaultPath);
    attributes.forEach(cookie::setAttribute);
    if (value.getRequest().isSecure()) {
      cookie.setSecure(true);
    }
    if (id.isEmpty()) {
      cookie.setMaxAge(0);
    }
    value.getResponse().addCookie(cookie);
    addSameSite(value.getResponse());
  }

  /** Only the header shows whether the container has a setting of its own. */
  private void addSameSite(HttpServletResponse response) {
    List<String> headers = List.copyOf(response.getHeaders(SessionCookie.SET_COOKIE));
    if (headers.stream().anyMatch(this::lacksSameSite)) {
      SessionCookie.setAll(
          response,
          headers.stream()
              .map(header -> lacksSameSite(header) ? header + "; SameSite=Lax" : header)
              .toList());
    }
  }

  private boolean lacksSameSite(String header) {
    return header.startsWith(name + "=") && !SAME_SITE.matcher(header).find();
  }

  @Override
  public List<String> readCookieValues(HttpServletRequest request) {
    return reader.readCookieValues(request);
  }
}
