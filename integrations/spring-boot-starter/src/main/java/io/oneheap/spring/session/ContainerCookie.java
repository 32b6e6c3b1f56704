package io.oneheap.spring.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import jakarta.servlet.ServletContext;
import jakarta.servlet.http.Cookie;
import jakarta.servlet.http.HttpServletRequest;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.springframework.session.web.http.CookieSerializer;
import org.springframework.session.web.http.DefaultCookieSerializer;

/**
 * The container's session cookie under another name, with Spring Session's encoding of the id. The
 * container writes it, so its defaults for all cookies apply too. Thread-safe.
 */
final class ContainerCookie implements CookieSerializer {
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
  }

  @Override
  public List<String> readCookieValues(HttpServletRequest request) {
    return reader.readCookieValues(request);
  }
}
