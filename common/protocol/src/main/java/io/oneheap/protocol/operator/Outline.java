package io.oneheap.protocol.operator;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * What it takes to count an object, and to go on from it.
 *
 * @param bytes its share of the store's capacity, or 0 if there is no such object
 * @param body empty if it is known to hold no reference
 */
public record Outline(int type, int bytes, Input body) {
  public void forEachReference(LongConsumer action) {
    if (body.hasRemaining()) {
      Body.skip(body.duplicate(), action);
    }
  }

  public void write(Output out) {
    out.writeVar(type).writeVar(bytes).writeSized(body);
  }

  static List<Outline> readAll(Input in) {
    List<Outline> all = new ArrayList<>();
    while (in.hasRemaining()) {
      all.add(
          new Outline(
              in.readInt(Integer.MAX_VALUE), in.readInt(Integer.MAX_VALUE), in.readSized()));
    }
    return all;
  }
}
