package io.oneheap;

import java.util.List;

/**
 * What a framework with settings of its own asks of the object that {@link Heap#connect} returns.
 * Not for programs.
 */
public interface SettingsHooks {
  /** Returns the system properties whose present values this node joined without. */
  List<String> missedSettings();
}
