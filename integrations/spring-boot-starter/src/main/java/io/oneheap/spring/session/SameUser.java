package io.oneheap.spring.session;

import static java.util.stream.Collectors.toSet;

import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.security.core.Authentication;
import org.springframework.security.core.GrantedAuthority;
import org.springframework.security.core.context.SecurityContext;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/**
 * Tells whether two logins of one name are one user's, by all that the application could tell them
 * apart by. Use it only with Spring Security.
 */
final class SameUser {
  /** Where OAuth 2, SAML, a token and LDAP say who has vouched for the name. */
  private static final List<String> ISSUERS =
      List.of(
          "getAuthorizedClientRegistrationId",
          "getRelyingPartyRegistrationId",
          "getIssuer",
          "getDn");

  private SameUser() {}

  /** Takes two security contexts. Sessions that have none are known by their name alone. */
  static boolean in(@Nullable Object context, @Nullable Object otherContext) {
    Authentication one = loginIn(context);
    Authentication other = loginIn(otherContext);
    if (one == null || other == null) {
      return one == null && other == null;
    }
    return marksOf(one).equals(marksOf(other)) && !differ(one.getPrincipal(), other.getPrincipal());
  }

  private static @Nullable Authentication loginIn(@Nullable Object context) {
    return context instanceof SecurityContext it ? it.getAuthentication() : null;
  }

  private static List<Object> marksOf(Authentication login) {
    Stream<GrantedAuthority> rights =
        Stream.ofNullable(login.getAuthorities()).flatMap(all -> all.stream());
    return List.of(
        rights.map(it -> String.valueOf(it.getAuthority())).collect(toSet()),
        Stream.of(login, login.getPrincipal())
            .filter(Objects::nonNull)
            .map(part -> Arrays.asList(ClassUtils.getUserClass(part), issuersIn(part)))
            .toList());
  }

  private static List<String> issuersIn(Object part) {
    return ISSUERS.stream()
        .flatMap(name -> Stream.ofNullable(ReflectionUtils.findMethod(part.getClass(), name)))
        .filter(Method::trySetAccessible)
        .map(getter -> String.valueOf(ReflectionUtils.invokeMethod(getter, part)))
        .toList();
  }

  /**
   * Only the application's own {@code equals} counts. Spring Security's may compare a token, which
   * is new at each login.
   */
  private static boolean differ(@Nullable Object principal, @Nullable Object other) {
    if (principal == null) {
      return false;
    }
    Class<?> owner =
        ClassUtils.getMethod(principal.getClass(), "equals", Object.class).getDeclaringClass();
    try {
      return owner != Object.class
          && !owner.getName().startsWith("org.springframework.")
          && !principal.equals(other);
    } catch (RuntimeException notComparable) {
      return false; // As with an entity whose parts are lazy.
    }
  }
}
