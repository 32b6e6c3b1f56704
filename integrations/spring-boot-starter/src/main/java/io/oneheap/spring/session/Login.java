package io.oneheap.spring.session;

import java.security.Principal;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.springframework.security.authentication.UsernamePasswordAuthenticationToken;
import org.springframework.security.core.AuthenticatedPrincipal;
import org.springframework.security.core.Authentication;
import org.springframework.security.core.context.SecurityContext;
import org.springframework.security.core.userdetails.UserDetails;

/**
 * Who is logged in to a session. Use it only with Spring Security, whose registry asks for a user's
 * sessions by the principal alone, though a login may have a name of its own.
 */
record Login(@Nullable String name, @Nullable Object principal) {
  /** What a request has had to do with the registry, which only a limit on sessions brings in. */
  enum RegistryUse {
    NONE,
    CHECKED,
    REGISTERED
  }

  static Login in(@Nullable Object context) {
    Authentication login = context instanceof SecurityContext it ? it.getAuthentication() : null;
    return login == null ? new Login(null, null) : new Login(login.getName(), login.getPrincipal());
  }

  static boolean isUnchecked(@Nullable Object context) {
    Authentication login = context instanceof SecurityContext it ? it.getAuthentication() : null;
    return login != null && !login.isAuthenticated();
  }

  /** Different users may have an alias in common. */
  boolean isOf(Object user) {
    return user.equals(principal);
  }

  /**
   * Returns the further keys by which the principal finds a session that is listed by a name. An
   * entity's {@code hashCode} and {@code toString} need not work unless a registry gets it.
   */
  List<String> aliases(@Nullable String listedAs, RegistryUse use) {
    if (principal == null || (use == RegistryUse.NONE && !hasName(principal))) {
      return List.of();
    }
    boolean needsHash = use == RegistryUse.REGISTERED && !hasName(principal);
    return needsHash || !nameOf(principal).equals(listedAs) ? aliasesOf(principal) : List.of();
  }

  /**
   * Equal principals have one of these in common. The text may show fields that {@code equals}
   * ignores, and the hash may differ between JVMs.
   */
  static List<String> aliasesOf(Object principal) {
    String byText = "principal " + nameOf(principal);
    return hasName(principal) ? List.of(byText) : List.of(byText, "hash " + principal.hashCode());
  }

  private static boolean hasName(Object principal) {
    return principal instanceof String
        || principal instanceof UserDetails
        || principal instanceof AuthenticatedPrincipal
        || principal instanceof Principal;
  }

  private static String nameOf(Object principal) {
    return String.valueOf(
        UsernamePasswordAuthenticationToken.unauthenticated(principal, "").getName());
  }
}
