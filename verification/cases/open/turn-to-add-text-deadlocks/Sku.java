package library;

import java.util.Objects;

/** A library's value. Its hash differs between JVMs, as one that uses an enum's may. */
public final class Sku {
  private static final long SEED = System.nanoTime();

  private final String code;

  public Sku(String code) {
    this.code = code;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Sku sku && sku.code.equals(code);
  }

  @Override
  public int hashCode() {
    return Objects.hash(code, SEED);
  }

  @Override
  public String toString() {
    return code;
  }
}
