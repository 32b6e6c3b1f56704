package io.oneheap.agent.application;

import static io.oneheap.runtime.sharing.MonitorNames.SERVICES;
import static io.oneheap.runtime.sharing.MonitorNames.VALUES;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNCHRONIZED;
import static org.objectweb.asm.Opcodes.MONITORENTER;
import static org.objectweb.asm.Opcodes.MONITOREXIT;

import io.oneheap.agent.application.Sources.Kind;
import io.oneheap.agent.classfile.Flow;
import io.oneheap.runtime.sharing.MonitorNames;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Decides, for each synchronized block and method of a class, the sorts of {@link MonitorNames} for
 * which it takes a shared lock. Each also takes the real monitor, so they may decide differently.
 */
final class NamedStatements {
  /** For code outside the named packages, which takes none. */
  static final NamedStatements NONE = new NamedStatements();

  /** Its key is a block's {@code monitorenter}, or a synchronized method. */
  private record Statement(Object key, MethodNode method, Kind operand, BitSet code) {}

  private final Map<Object, Integer> sorts = new HashMap<>();

  private NamedStatements() {}

  /** Comes before any pass has changed the class. */
  static NamedStatements in(ClassNode node) {
    LocalCode local = new LocalCode(node);
    List<Statement> statements = new ArrayList<>();
    node.methods.forEach(method -> collect(method, local, statements));
    // A waiter on another node needs a notification only if it waits for something shared.
    boolean mayNotify =
        statements.stream().anyMatch(NamedStatements::waits)
            && statements.stream().allMatch(each -> isLocal(each, local, true));
    NamedStatements found = new NamedStatements();
    statements.forEach(each -> found.sorts.put(each.key, sortsOf(each, local, mayNotify)));
    return found;
  }

  private static int sortsOf(Statement statement, LocalCode local, boolean mayNotify) {
    return switch (statement.operand) {
      case LITERAL -> 0;
      case STATIC_FIELD -> SERVICES; // A value there is the node's own, as all statics are.
      case THIS -> isLocal(statement, local, mayNotify) ? 0 : VALUES | SERVICES;
      // The holder of a value may be shared, and then so are the fields that the block uses.
      case FIELD -> isLocal(statement, local, mayNotify) ? VALUES : VALUES | SERVICES;
      default -> VALUES | SERVICES;
    };
  }

  private static boolean isLocal(Statement statement, LocalCode local, boolean mayNotify) {
    return local.covers(statement.method, statement.code.stream(), mayNotify);
  }

  private static boolean waits(Statement statement) {
    return statement.code.stream()
        .mapToObj(statement.method.instructions::get)
        .anyMatch(step -> step instanceof MethodInsnNode call && call.name.equals("wait"));
  }

  private static void collect(MethodNode method, LocalCode local, List<Statement> into) {
    if ((method.access & (ACC_SYNCHRONIZED | ACC_STATIC)) == ACC_SYNCHRONIZED) {
      BitSet all = new BitSet();
      all.set(0, method.instructions.size());
      into.add(new Statement(method, method, Kind.THIS, all));
    }
    Flow flow = null;
    for (AbstractInsnNode enter : method.instructions) {
      if (enter.getOpcode() == MONITORENTER) {
        flow = flow != null ? flow : new Flow(method);
        BitSet block = flow.reachedFrom(flow.indexOf(enter) + 1, step -> ends(enter, step));
        into.add(new Statement(enter, method, local.operandOf(method, enter).kind, block));
      }
    }
  }

  private static boolean ends(AbstractInsnNode enter, AbstractInsnNode step) {
    return step.getOpcode() == MONITOREXIT
        && enter.getPrevious() instanceof VarInsnNode locked
        && step.getPrevious() instanceof VarInsnNode unlocked
        && locked.var == unlocked.var;
  }

  /**
   * Takes a {@code monitorenter}. One that a pass has made is that of a synchronized method, or is
   * in a twin, which locks nothing unshared.
   */
  int sortsAt(MethodNode method, AbstractInsnNode enter) {
    return sorts.getOrDefault(enter, sorts.getOrDefault(method, 0));
  }
}
