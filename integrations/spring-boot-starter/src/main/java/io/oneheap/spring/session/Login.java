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
  static Login in(@Nullable Object context) {
    Authentication login = context instanceof SecurityContext it ? it.getAuthentication() : null;
    return login == null ? new Login(null, null) : new Login(login.getName(), login.getPrincipal());
  }

  /** Different users may have an alias in common. */
  boolean isOf(Object user) {
    return user.equals(principal);
  }

  /** Returns the further keys by which the principal finds a session that is listed by a name. */
  List<String> aliases(@Nullable String listedAs) {
    return principal == null || (hasName(principal) && nameOf(principal).equals(listedAs))
        ? List.of()
        : aliasesOf(principal);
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
