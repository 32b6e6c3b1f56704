package io.oneheap.runtime.spi;

import java.lang.reflect.Field;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The kind of a woven class, whose entry in the type table lists its fields too. */
public interface KindWithFields extends Kind {
  /** Returns the type, after adding to the type table whatever it lacks of this class. */
  int register();

  /** Returns what an error calls the field at this index of the {@link #contents}. */
  String label(int number);

  /** Throws unless every hash that an unshared instance keeps would hold on other nodes. */
  void requireStableHashes(Object instance);

  /** Returns what an instance's local fields hold that could not be worked out again. */
  Map<Field, Object> localState(Object instance);

  /** Returns what an instance's shared fields hold, or null unless they are all final. */
  @Nullable Object @Nullable [] finalContents(Object instance);

  /** Tells whether a shared instance was stored before its class had one of those fields. */
  boolean isOlderThanField(Object instance, int number);

  /** Returns a new instance with the same values in its shared fields. No constructor runs. */
  Object copyOfUnshared(Object instance);

  /** Replaces the value in each of those fields, even in a final one. */
  void replaceInUnshared(Object instance, UnaryOperator<@Nullable Object> change);
}
