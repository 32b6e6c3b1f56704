package io.oneheap.agent.shipping;

import static org.objectweb.asm.Opcodes.DOUBLE;
import static org.objectweb.asm.Opcodes.FLOAT;
import static org.objectweb.asm.Opcodes.F_NEW;
import static org.objectweb.asm.Opcodes.INTEGER;
import static org.objectweb.asm.Opcodes.LONG;
import static org.objectweb.asm.Opcodes.UNINITIALIZED_THIS;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Flow;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.objectweb.asm.Label;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.AnalyzerAdapter;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * The verifier's types at one point of a method.
 *
 * @param locals by variable, so a long or a double is followed by {@code TOP}
 * @param stack one entry for each value
 */
record Types(List<Object> locals, List<Object> stack) {
  /**
   * Returns the types before an instruction, unless they are unknown or some object is half made.
   */
  static Optional<Types> before(int index, String owner, MethodNode method, Flow flow) {
    AnalyzerAdapter analyzer =
        new AnalyzerAdapter(owner, method.access, method.name, method.desc, null);
    for (int i = 0; i < index; i++) {
      flow.code[i].accept(analyzer);
    }
    if (analyzer.locals == null
        || Stream.concat(analyzer.locals.stream(), analyzer.stack.stream())
            .anyMatch(type -> type instanceof Label || UNINITIALIZED_THIS.equals(type))) {
      return Optional.empty();
    }
    return Optional.of(new Types(List.copyOf(analyzer.locals), byValue(analyzer.stack)));
  }

  /** Returns a frame with these types, and more on top of the stack. */
  FrameNode frame(Object... pushed) {
    Object[] variables = byValue(locals).toArray();
    Object[] values = Stream.concat(stack.stream(), Stream.of(pushed)).toArray();
    return new FrameNode(F_NEW, variables.length, variables, values.length, values);
  }

  private static List<Object> byValue(List<Object> words) {
    List<Object> values = new ArrayList<>();
    for (int i = 0; i < words.size(); i += typeOf(words.get(i)).getSize()) {
      values.add(words.get(i));
    }
    return values;
  }

  /** Turns a verifier's type into one that has opcodes. */
  static Type typeOf(Object verified) {
    if (verified instanceof String name) {
      return Type.getObjectType(name);
    } else if (LONG.equals(verified)) {
      return Type.LONG_TYPE;
    } else if (DOUBLE.equals(verified)) {
      return Type.DOUBLE_TYPE;
    } else if (FLOAT.equals(verified)) {
      return Type.FLOAT_TYPE;
    }
    return INTEGER.equals(verified) ? Type.INT_TYPE : Code.OBJECT;
  }
}
