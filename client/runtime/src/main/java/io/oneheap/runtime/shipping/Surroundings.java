package io.oneheap.runtime.shipping;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a shipped section would find on its caller's node, apart from its inputs.
 *
 * @param digest see {@link CodeDigest}
 * @param constants the hashes of the {@link FinalField}s that the section is known to read
 */
record Surroundings(long digest, List<@Nullable Object> constants) {
  private static final int FIXED_VALUES = 2;

  static void packInto(List<@Nullable Object> message, Parcel parcel, Site site)
      throws Parcel.CannotSend {
    if (!CodeDigest.covers(site.owner)) {
      throw new Parcel.CannotSend("code that its class loader does not list");
    }
    List<FinalField> constants = List.copyOf(site.constants);
    message.add(parcel.plain(CodeDigest.current()));
    message.add(parcel.plain(constants.size()));
    for (FinalField constant : constants) {
      message.add(parcel.plain(constant.hash()));
    }
  }

  static Surroundings unpackFrom(int start, @Nullable Object[] message) {
    int first = start + FIXED_VALUES;
    int count = (Integer) requireNonNull(message[first - 1]);
    return new Surroundings(
        (Long) requireNonNull(message[start]),
        Arrays.asList(message).subList(first, first + count));
  }

  /** Returns how many values of a message they take. */
  int length() {
    return FIXED_VALUES + constants.size();
  }
}
