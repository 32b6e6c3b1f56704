package io.oneheap.protocol.message;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.net.StripeList;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Hello} says of the list of stripes that its sender has saved.
 *
 * @param releasesLast whether that list is shrinking, and this stripe is done with the last one
 * @param list the list itself, if the receiver is known to have an older one
 */
public record ListNews(long edition, boolean releasesLast, @Nullable StripeList list) {
  public static final ListNews NONE = new ListNews(0, false, null);

  Output write(Output out) {
    out.writeVar(edition).writeBoolean(releasesLast).writeBoolean(list != null);
    return list == null ? out : list.write(out);
  }

  static ListNews read(Input in) {
    return new ListNews(
        in.readVar(), in.readBoolean(), in.readBoolean() ? StripeList.read(in) : null);
  }
}
