package io.oneheap.protocol.message;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;

/**
 * How far a stripe's saved changes have got. Restarts and failovers leave it as it is.
 *
 * @param era the name of the era in which it saved its last change
 * @param stamp that change's stamp
 */
public record Progress(long era, long stamp) {
  public static final Progress NONE = new Progress(0, 0);

  public Output write(Output out) {
    return out.writeVar(era).writeVar(stamp);
  }

  public static Progress read(Input in) {
    return new Progress(in.readVar(), in.readVar());
  }
}
