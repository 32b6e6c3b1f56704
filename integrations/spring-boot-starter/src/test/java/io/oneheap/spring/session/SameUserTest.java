package io.oneheap.spring.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.springframework.security.core.authority.AuthorityUtils.createAuthorityList;

import org.junit.jupiter.api.Test;
import org.springframework.security.authentication.UsernamePasswordAuthenticationToken;
import org.springframework.security.core.context.SecurityContextImpl;

class SameUserTest {
  record Member(String name, String tenant) {}

  /** As a token does, it differs at each login. */
  public static final class Vouched {
    private final String issuer;

    Vouched(String issuer) {
      this.issuer = issuer;
    }

    public String getIssuer() {
      return issuer;
    }
  }

  @Test
  void theIssuerTheAuthoritiesAndAnOwnEqualsTellUsersApart() {
    assertThat(SameUser.in(login(new Vouched("a")), login(new Vouched("a")))).isTrue();
    assertThat(SameUser.in(login(new Vouched("a")), login(new Vouched("b")))).isFalse();
    assertThat(SameUser.in(login("pat", "A", "B"), login("pat", "B", "A"))).isTrue();
    assertThat(SameUser.in(login("pat", "STAFF"), login("pat", "GUEST"))).isFalse();
    Object north = login(new Member("pat", "north"));
    assertThat(SameUser.in(north, login(new Member("pat", "north")))).isTrue();
    assertThat(SameUser.in(north, login(new Member("pat", "south")))).isFalse();
    assertThat(SameUser.in(north, null)).isFalse();
  }

  private static Object login(Object principal, String... rights) {
    return new SecurityContextImpl(
        UsernamePasswordAuthenticationToken.authenticated(
            principal, null, createAuthorityList(rights)));
  }
}
