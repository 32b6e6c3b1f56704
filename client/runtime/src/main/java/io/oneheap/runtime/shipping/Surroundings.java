package io.oneheap.runtime.shipping;

import static java.util.Objects.requireNonNull;

import io.oneheap.protocol.OutOfLine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a shipped section would find on its caller's node, apart from its inputs.
 *
 * @param digest see {@link CodeDigest}
 * @param constants the hashes of the {@link FinalField}s that the section is known to read, and the
 *     descriptions of its {@link Outlets}
 */
@OutOfLine
record Surroundings(long digest, List<@Nullable Object> constants) {
  private static final int FIXED_VALUES = 2;

  static void packInto(List<@Nullable Object> message, Parcel parcel, Site site, Locals inputs)
      throws Parcel.CannotSend {
    if (!CodeDigest.covers(site.owner)) {
      throw new Parcel.CannotSend("code that its class loader does not list");
    }
    List<@Nullable Object> constants = new ArrayList<>(0);
    site.constants.forEach(constant -> constants.add(constant.hash()));
    site.outlets.forEach(field -> parcel.outlets.describe(field, constants));
    boolean needsThisRelease =
        site.isOneHeaps || (site.form == Site.Form.OPERATION && Operations.isOnLocalMap(inputs));
    message.add(parcel.plain(needsThisRelease ? CodeDigest.ofThisRelease() : CodeDigest.current()));
    message.add(parcel.plain(constants.size()));
    for (Object constant : constants) {
      message.add(parcel.plain(constant));
    }
  }

  static Surroundings unpackFrom(int start, @Nullable Object[] message) {
    int first = start + FIXED_VALUES;
    int count = (Integer) requireNonNull(message[first - 1]);
    return new Surroundings(
        (Long) requireNonNull(message[start]),
        Arrays.asList(message).subList(first, first + count));
  }

  /** Returns the levels that are on in an outlet, or null if the caller has not described it. */
  @Nullable Long levelsOf(long key) {
    for (Object constant : constants) {
      if (constant instanceof Long bits && (bits & ~OutletField.LEVELS) == key) {
        return bits & OutletField.LEVELS;
      }
    }
    return null;
  }

  /** Returns how many values of a message they take. */
  int length() {
    return FIXED_VALUES + constants.size();
  }
}
