package io.oneheap.protocol;

/**
 * Names one part of a batch over several stripes.
 *
 * @param incarnation the writer's, on that stripe
 * @param number the part's, among that incarnation's batches; or else a ticket
 */
public record Participant(int stripe, long incarnation, long number) {
  /**
   * The part that {@linkplain Part#decides decides} a batch leaves after the others, so its number
   * is not known to them. They name it by a <i>ticket</i>. A node's tickets rise from here.
   */
  public static final long FIRST_TICKET = 1L << 55;

  public static boolean isTicket(long number) {
    return number >= FIRST_TICKET;
  }

  public Output write(Output out) {
    return out.writeVar(stripe).writeFixed(incarnation).writeVar(number);
  }

  public static Participant read(Input in) {
    return new Participant(in.readInt(Ids.PARTITIONS - 1), in.readFixed(), in.readVar());
  }
}
