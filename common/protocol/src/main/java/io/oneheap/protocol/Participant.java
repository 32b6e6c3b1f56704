package io.oneheap.protocol;

/**
 * Names one part of a batch over several stripes.
 *
 * @param incarnation the writer's, on that stripe
 * @param number the part's, among that incarnation's batches
 */
public record Participant(int stripe, long incarnation, long number) {
  public Output write(Output out) {
    return out.writeVar(stripe).writeFixed(incarnation).writeVar(number);
  }

  public static Participant read(Input in) {
    return new Participant(in.readInt(Ids.PARTITIONS - 1), in.readFixed(), in.readVar());
  }
}
