package io.oneheap.protocol;

import java.util.ArrayList;
import java.util.List;

/**
 * An object that a node wants a good copy of.
 *
 * @param stamp the version that the node has, or {@link #NO_COPY}
 */
public record Want(long id, long stamp) {
  public static final long NO_COPY = -1;

  public static void writeAll(Output out, List<Want> wants) {
    out.writeVar(wants.size());
    for (Want want : wants) {
      out.writeVar(want.id()).writeSigned(want.stamp());
    }
  }

  public static List<Want> readAll(Input in) {
    int count = in.readCount(Limits.IDS_PER_MESSAGE);
    List<Want> wants = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      wants.add(new Want(Ids.read(in), in.readSigned()));
    }
    return wants;
  }
}
