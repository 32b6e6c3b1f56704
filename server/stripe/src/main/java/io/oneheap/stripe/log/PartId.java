package io.oneheap.stripe.log;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Participant;

/** Names a part within its stripe. */
public record PartId(long incarnation, long number) {
  public static PartId of(Participant participant) {
    return new PartId(participant.incarnation(), participant.number());
  }

  public static PartId of(Records.Batch batch) {
    return new PartId(batch.incarnation(), batch.number());
  }

  public Output write(Output out) {
    return out.writeFixed(incarnation).writeVar(number);
  }

  public static PartId read(Input in) {
    return new PartId(in.readFixed(), in.readVar());
  }
}
