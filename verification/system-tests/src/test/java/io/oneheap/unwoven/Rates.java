package io.oneheap.unwoven;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** A library's constants. */
public final class Rates {
  public static final BigDecimal STANDARD = new BigDecimal("0.20");
  public static final UUID NOBODY = new UUID(0, 0);
  public static final Map<String, BigDecimal> BY_ZONE =
      Map.of("north", new BigDecimal("0.20"), "south", new BigDecimal("0.25"));

  public static final Map<String, BigDecimal> SURCHARGES = new HashMap<>();
  public static final Duration GRACE = Duration.ofMinutes(90);
  public static final List<String> ZONES = Collections.singletonList("north");
  public static final Object NONE = new Object();
  public static final String[] NO_NAMES = {};
  public static final String UNSET = new String("unset");
  public static final int[] STEPS = {1, 2};

  static {
    SURCHARGES.put("night", new BigDecimal("0.20"));
  }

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
