package io.oneheap.settings;

/** A setting cannot be used. The message says where it was given and what to write instead. */
public final class SettingsException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public SettingsException(String message) {
    super(message);
  }
}
