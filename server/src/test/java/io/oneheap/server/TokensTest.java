package io.oneheap.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TokensTest {
  private final List<Long> logged = new ArrayList<>();

  @Test
  void aLongViewOpensTheNextEraInGoodTimeAndTheNextViewStartsAboveIt() {
    Tokens tokens = new Tokens(logged::add, 5, 3);
    tokens.eraSaved(5);
    long last = 0;
    while (logged.size() == 1) {
      last = tokens.next();
    }
    assertThat(tokens.next()).isEqualTo(last + 1);
    assertThat(last >> Tokens.COUNT_BITS).isEqualTo(5);

    tokens.eraSaved(6);
    assertThat(tokens.next() >> Tokens.COUNT_BITS).isEqualTo(6);

    new Tokens(logged::add, 6, 6);
    assertThat(logged).containsExactly(5L, 6L, 7L);
  }
}
