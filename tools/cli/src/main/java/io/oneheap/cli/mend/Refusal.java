package io.oneheap.cli.mend;

/** Why a command cannot do as it was asked. The message may hold users' text, unescaped. */
public final class Refusal extends RuntimeException {
  private static final long serialVersionUID = 1;

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not a dependency.
  public Refusal(String format, Object... arguments) {
    super(format.formatted(arguments));
  }
}
