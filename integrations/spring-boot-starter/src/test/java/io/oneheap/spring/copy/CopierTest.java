package io.oneheap.spring.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.util.Base64;
import com.nimbusds.jose.util.JSONObjectUtils;
import io.oneheap.UnshareableException;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TimeZone;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.springframework.beans.MutablePropertyValues;
import org.springframework.http.HttpStatus;
import org.springframework.security.core.authority.AuthorityUtils;
import org.springframework.security.core.context.SecurityContextImpl;
import org.springframework.security.oauth2.client.authentication.OAuth2AuthenticationToken;
import org.springframework.security.oauth2.core.endpoint.OAuth2AuthorizationRequest;
import org.springframework.security.oauth2.core.oidc.OidcIdToken;
import org.springframework.security.oauth2.core.oidc.user.DefaultOidcUser;
import org.springframework.validation.BindingResult;
import org.springframework.validation.DataBinder;
import org.springframework.web.servlet.FlashMap;

class CopierTest {
  private static final List<String> LOADED = new ArrayList<>();

  private final Copier copier =
      new Copier(
          List.of("io.oneheap.spring"),
          new ClassLoader(getClass().getClassLoader()) {
            @Override
            protected Class<?> loadClass(String name, boolean resolve)
                throws ClassNotFoundException {
              LOADED.add(name);
              return super.loadClass(name, resolve);
            }
          },
          new ReflectedClasses(Map.of()));
  private final UnknownFields unknown = new UnknownFields();

  record Pair(Object left, char right) implements Serializable {}

  /** A bean in a cycle. */
  public static class Form implements Serializable {
    private final Form self = this;
    private int age;

    public int getAge() {
      return age;
    }

    public void setAge(int age) {
      this.age = age;
    }
  }

  static class Hidden implements Serializable {
    private transient int state;

    private void writeObject(ObjectOutputStream out) throws IOException {
      out.writeInt(state);
    }
  }

  static Stream<Object> values() throws Exception {
    Map<String, Object> claims =
        new HashMap<>(JSONObjectUtils.parse("{\"sub\":\"ada\",\"address\":{\"lines\":[1,2]}}"));
    var token = new OidcIdToken("token", Instant.EPOCH, Instant.MAX, claims);
    var roles = AuthorityUtils.createAuthorityList("OIDC_USER");
    return Stream.of(
        new SecurityContextImpl(
            new OAuth2AuthenticationToken(new DefaultOidcUser(roles, token), roles, "client")),
        OAuth2AuthorizationRequest.authorizationCode()
            .authorizationUri("https://id.example/authorize")
            .clientId("client")
            .scope("openid")
            .build(),
        new Pair(new Pair(null, 'o'), 'a'),
        List.of(new Date(5), Optional.of(Set.of(HttpStatus.OK)), String[].class, new byte[] {1}),
        Map.of(TimeZone.getTimeZone("Europe/Paris"), StandardCharsets.UTF_8));
  }

  @ParameterizedTest
  @MethodSource("values")
  void aCopyEqualsItsOriginal(Object value) {
    assertThat(copy(value)).isNotSameAs(value).usingRecursiveComparison().isEqualTo(value);
  }

  @Test
  void aFlashMapKeepsItsTarget_andABindingResultItsErrors() {
    DataBinder binder = new DataBinder(new Form(), "form");
    binder.bind(new MutablePropertyValues(Map.of("age", "old")));
    FlashMap flash = new FlashMap();
    flash.setTargetRequestPath("/form");
    flash.put("form", binder.getTarget());
    flash.put("errors", binder.getBindingResult());

    FlashMap copy = copy(flash);
    BindingResult errors = (BindingResult) copy.get("errors");
    assertThat(copy.getTargetRequestPath()).isEqualTo("/form");
    assertThat(errors.getFieldValue("age")).isEqualTo("old");
    assertThat(errors.getTarget()).isSameAs(copy.get("form"));
    assertThat(((Form) copy.get("form")).self).isSameAs(copy.get("form"));
  }

  @Test
  void aChangeInPlaceIsNoticedAtAnyDepth() {
    Form form = new Form();
    form.setAge(1000);
    Copier.Packed packed = pack(new Pair(List.of(form), 'x'));
    Watch unpacked = copier.unpack(packed.tokens(), unknown);
    assertThat(packed.watch().hasChanged() || unpacked.hasChanged()).isFalse();

    form.setAge(1001);
    ((Form) ((List<?>) ((Pair) unpacked.root()).left).get(0)).setAge(1001);
    assertThat(packed.watch().hasChanged() && unpacked.hasChanged()).isTrue();
  }

  @Test
  void fieldsMatchByName() {
    Object[] older = {'o', Form.class.getName(), 5, 2, "gone", "x", "age", 7};
    assertThat(((Form) copier.unpack(older, unknown).root()).getAge()).isEqualTo(7);
  }

  @Test
  void whatFieldsCannotTellIsRefused() {
    assertRefused(new Pair(new Hidden(), 'x'), "writeObject");
    assertRefused(new Pair(this, 'x'), "Serializable");
    assertRefused(new Base64("x"), "add com.nimbusds.jose.util to");
    List<Object> list = new ArrayList<>();
    Pair cycle = new Pair(list, 'x');
    list.add(cycle);
    assertRefused(cycle, "cycle");
  }

  @Test
  void aClassThatIsNotAllowedIsNotEvenLoaded() {
    assertThatThrownBy(() -> copier.unpack(new Object[] {'o', "com.other.Thing[]", 0}, unknown))
        .isInstanceOf(UnshareableException.class)
        .hasMessageContaining("copied-packages");
    assertThat(LOADED).noneMatch(name -> name.contains("com.other"));
  }

  private void assertRefused(Object value, String reason) {
    assertThatThrownBy(() -> pack(value))
        .isInstanceOf(UnshareableException.class)
        .hasMessageContaining(reason);
  }

  private Copier.Packed pack(Object value) {
    return copier.pack(value, part -> part instanceof Instant, part -> false, unknown);
  }

  @SuppressWarnings("unchecked")
  private <T> T copy(T value) {
    return (T) copier.unpack(pack(value).tokens(), unknown).root();
  }
}
