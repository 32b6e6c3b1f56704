package io.oneheap.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a node tells an operator about itself. The stripe passes it on unread.
 *
 * @param advice the plain locks that would gain from delegation
 * @param threads those that hold or await a shared lock, if they were asked for
 * @param omittedThreads how many more of them there was no room for
 */
public record NodeReport(
    Counters counters, List<Advice> advice, List<Occupant> threads, int omittedThreads) {

  /** Totals since the node connected, and the size of its cache now. */
  public record Counters(
      long acquisitions, long grants, long batches, long faults, long cachedBytes) {}

  /** A class whose locks keep moving between nodes, and a place where they are taken. */
  public record Advice(String type, String site) {}

  /**
   * A thread that holds or awaits shared locks.
   *
   * @param id unique on its node
   * @param stack innermost first, or empty if there was no room for it
   */
  public record Occupant(long id, String name, String state, List<Use> uses, List<String> stack) {
    public void write(Output out) {
      out.writeSigned(id).writeText(name).writeText(state).writeVar(uses.size());
      for (Use use : uses) {
        out.writeVar(use.lock).writeChoice(use.mode).writeBoolean(use.held).writeVar(use.ageNanos);
        Values.write(out, use.name);
      }
      out.writeVar(stack.size());
      stack.forEach(out::writeText);
    }

    private static Occupant read(Input in) {
      return new Occupant(
          in.readSigned(),
          in.readText(),
          in.readText(),
          readList(in, Use::read),
          readList(in, Input::readText));
    }
  }

  /** A thread's hold on a lock, or its wait for one. Only a named lock has a name. */
  public record Use(long lock, Mode mode, boolean held, long ageNanos, @Nullable String name) {
    private static Use read(Input in) {
      return new Use(
          Ids.read(in),
          Mode.read(in),
          in.readBoolean(),
          in.readVar(),
          Values.read(in) instanceof String name ? name : null);
    }
  }

  public Input toInput() {
    Output out = new Output().writeVar(counters.acquisitions).writeVar(counters.grants);
    out.writeVar(counters.batches).writeVar(counters.faults).writeVar(counters.cachedBytes);
    out.writeVar(advice.size());
    advice.forEach(one -> out.writeText(one.type).writeText(one.site));
    out.writeVar(threads.size());
    threads.forEach(thread -> thread.write(out));
    return out.writeVar(omittedThreads).toInput();
  }

  public static NodeReport read(Input in) {
    return new NodeReport(
        new Counters(in.readVar(), in.readVar(), in.readVar(), in.readVar(), in.readVar()),
        readList(in, one -> new Advice(one.readText(), one.readText())),
        readList(in, Occupant::read),
        in.readInt(Integer.MAX_VALUE));
  }

  private static <T> List<T> readList(Input in, Function<Input, T> reader) {
    List<T> items = new ArrayList<>();
    for (int count = in.readCount(Integer.MAX_VALUE); count > 0; count--) {
      items.add(reader.apply(in));
    }
    return items;
  }
}
