package io.oneheap.stripe.locks;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TokensTest {
  private static final Instant NOW = Instant.parse("2027-01-01T00:00:00Z");
  private static final long ERA = NOW.getEpochSecond();

  private final List<Long> logged = new ArrayList<>();

  @Test
  void aLongViewOpensTheNextEraInGoodTimeAndTheNextViewStartsAboveIt() {
    Tokens tokens = new Tokens(logged::add, NOW, 3);
    tokens.eraSaved(ERA);
    long last = 0;
    while (logged.size() == 1) {
      last = tokens.next();
    }
    assertThat(tokens.next()).isEqualTo(last + 1);
    assertThat(last >> Tokens.COUNT_BITS).isEqualTo(ERA);

    tokens.eraSaved(ERA + 1);
    assertThat(tokens.next() >> Tokens.COUNT_BITS).isEqualTo(ERA + 1);

    new Tokens(logged::add, NOW, ERA + 1);
    assertThat(logged).containsExactly(ERA, ERA + 1, ERA + 2);
  }

  @Test
  void eachRestoreOfOneBackupStartsAboveTheOneBefore() {
    long first = firstToken(NOW.plusSeconds(5), ERA);
    assertThat(firstToken(NOW.plusSeconds(7), ERA)).isGreaterThan(first);
  }

  @Test
  void tokensRiseAboveThoseOfTheFirstReleasesWhateverTheClockSays() {
    long savedEra = 1_000_000;
    for (Instant now : List.of(Instant.EPOCH, NOW, Instant.MAX)) {
      assertThat(firstToken(now, savedEra)).isBetween((savedEra + 1) << 32, Grant.MAX_TOKEN);
    }
  }

  private long firstToken(Instant now, long savedEra) {
    Tokens tokens = new Tokens(logged::add, now, savedEra);
    tokens.eraSaved(logged.get(logged.size() - 1));
    return tokens.next();
  }
}
