package io.oneheap.node.object;

/**
 * Where the fields of one class are in its objects' slots.
 *
 * @param slots by the field's number, in an array that nobody may change
 * @param primitives a bit for each of the first 64 slots whose field is primitive
 */
@SuppressWarnings("ArrayRecordComponent") // Every read of a field indexes it.
public record FieldSlots(int[] slots, long primitives) {
  public static final FieldSlots NONE = new FieldSlots(new int[0], 0);
}
