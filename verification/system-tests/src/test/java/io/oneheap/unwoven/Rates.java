package io.oneheap.unwoven;

import java.math.BigDecimal;
import java.util.Map;
import java.util.UUID;

/** A library's constants, of classes whose instances the heap numbers. */
public final class Rates {
  public static final BigDecimal STANDARD = new BigDecimal("0.20");
  public static final UUID NOBODY = new UUID(0, 0);
  public static final Map<String, BigDecimal> BY_ZONE =
      Map.of("north", new BigDecimal("0.20"), "south", new BigDecimal("0.25"));

  /** Each constant makes its own decimal. */
  public enum Tier {
    GOLD("0.20");

    public final BigDecimal discount;

    Tier(String discount) {
      this.discount = new BigDecimal(discount);
    }
  }

  private Rates() {}
}
