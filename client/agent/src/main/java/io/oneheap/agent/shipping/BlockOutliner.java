package io.oneheap.agent.shipping;

import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.INTEGER;
import static org.objectweb.asm.Opcodes.MONITORENTER;
import static org.objectweb.asm.Opcodes.POP;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Code.Temporary;
import io.oneheap.agent.classfile.Flow;
import io.oneheap.agent.classfile.Hierarchy;
import io.oneheap.runtime.shipping.Site;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Copies each {@link Block} of a method into a twin, and puts this before the block:
 *
 * <pre>
 * if (offer(twin, inputs) is taken) { set the outputs; go to the exit that the twin took; }
 * </pre>
 *
 * <p>A twin numbers its variables as the method does, so the copied frames hold as they are.
 */
final class BlockOutliner {
  private static final String KEY_SET = "java/util/concurrent/ConcurrentHashMap$KeySetView";

  private final String owner;
  private final MethodNode method;
  private final Flow flow;

  private BlockOutliner(String owner, MethodNode method) {
    this.owner = owner;
    this.method = method;
    this.flow = new Flow(method);
  }

  /** Returns the twins. They and the method have still to go through the other passes. */
  static List<MethodNode> weave(String owner, MethodNode method, Hierarchy hierarchy) {
    boolean locks = false;
    for (AbstractInsnNode instruction : method.instructions) {
      locks |= Locking.takesLock(instruction);
    }
    // Only a constructor may set a final field.
    return locks && !method.name.startsWith("<")
        ? new BlockOutliner(owner, method).weave(hierarchy)
        : List.of();
  }

  private List<MethodNode> weave(Hierarchy hierarchy) {
    BlockFinder finder = new BlockFinder(owner, method, flow);
    List<Block> blocks = new ArrayList<>();
    for (int i = 0; i < flow.code.length; i++) {
      if (Locking.takesLock(flow.code[i])) {
        finder
            .from(i)
            .filter(block -> canCastOutputs(block, hierarchy) && !passesKeySet(block))
            .ifPresent(blocks::add);
      }
    }
    List<MethodNode> twins = new ArrayList<>();
    blocks.forEach(block -> twins.add(twinOf(block, twins.size())));
    for (int i = 0; i < blocks.size(); i++) {
      weaveOffer(blocks.get(i), twins.get(i), new Checks(owner, hierarchy));
    }
    return twins;
  }

  /** A variable may have a type that its class is not allowed to name. */
  private boolean canCastOutputs(Block block, Hierarchy hierarchy) {
    return block.exits().stream()
        .flatMap(
            exit ->
                Stream.concat(
                    exit.types().stack().stream(),
                    exit.outputs().stream().mapToObj(exit.types().locals()::get)))
        .allMatch(type -> hierarchy.isAccessible(Types.typeOf(type), owner));
  }

  /** A cast to this class would stop the agent from making the method's key sets shareable. */
  private static boolean passesKeySet(Block block) {
    return Stream.concat(Stream.of(block.types()), block.exits().stream().map(Block.Exit::types))
        .anyMatch(types -> types.locals().contains(KEY_SET) || types.stack().contains(KEY_SET));
  }

  private Site.Form formOf(Block block) {
    return flow.code[block.entry()].getOpcode() == MONITORENTER
        ? Site.Form.BLOCK
        : Site.Form.EXPLICIT;
  }

  private MethodNode twinOf(Block block, int number) {
    MethodNode twin = Twins.declare(formOf(block), method, number);
    twin.maxLocals = Math.max(1, method.maxLocals);
    twin.instructions.add(takeInputs(block));
    Map<LabelNode, LabelNode> labels = new HashMap<>();
    for (AbstractInsnNode instruction : flow.code) {
      if (instruction instanceof LabelNode label) {
        labels.put(label, new LabelNode());
      }
    }
    int line = 0;
    int lastLine = 0;
    for (int i = 0; i < flow.code.length; i++) {
      AbstractInsnNode instruction = flow.code[i];
      if (instruction instanceof LineNumberNode numbered) {
        line = numbered.line;
      } else if (instruction instanceof LabelNode) {
        twin.instructions.add(instruction.clone(labels));
      } else if (block.instructions().get(i)) {
        if (line != lastLine && instruction.getOpcode() >= 0) {
          LabelNode start = new LabelNode();
          twin.instructions.add(Code.listOf(start, new LineNumberNode(line, start)));
          lastLine = line;
        }
        twin.instructions.add(copyOf(block, i, labels));
        twin.instructions.add(returnOutputs(block, i, twin));
      }
    }
    for (TryCatchBlockNode range : flow.ranges) {
      boolean isUsed =
          block.instructions().stream().anyMatch(i -> flow.catchesOf(i).contains(range));
      if (isUsed && block.instructions().get(flow.indexOf(range.handler))) {
        twin.tryCatchBlocks.add(
            new TryCatchBlockNode(
                labels.get(range.start),
                labels.get(range.end),
                labels.get(range.handler),
                range.type));
      }
    }
    return twin;
  }

  /** Brings the variables and the stack to what they are at the block's entry. */
  private InsnList takeInputs(Block block) {
    InsnList code = Code.listOf(new VarInsnNode(ALOAD, 0));
    List<Object> locals = block.types().locals();
    for (int variable = 0; variable < locals.size(); variable++) {
      code.add(
          block.inputs().get(variable)
              ? LocalsCode.restore(locals.get(variable), variable)
              : LocalsCode.blank(locals.get(variable), variable));
    }
    if (formOf(block) == Site.Form.EXPLICIT) {
      code.add(LocalsCode.next(block.types().stack().get(0)));
    }
    return code;
  }

  /** The executor holds the monitor, so the twin leaves it alone. */
  private AbstractInsnNode copyOf(Block block, int index, Map<LabelNode, LabelNode> labels) {
    AbstractInsnNode instruction = flow.code[index];
    boolean isOwnMonitor =
        formOf(block) == Site.Form.BLOCK
            && (index == block.entry()
                || Locking.leavesLockOf(flow.code[block.entry()], instruction));
    return isOwnMonitor ? new InsnNode(POP) : instruction.clone(labels);
  }

  /** Returns no code unless the block ends with this instruction. */
  private static InsnList returnOutputs(Block block, int index, MethodNode twin) {
    InsnList code = new InsnList();
    for (Block.Exit exit : block.exits()) {
      if (exit.index() == index) {
        code.add(LocalsCode.create());
        code.add(new LdcInsnNode(block.exits().indexOf(exit)));
        code.add(LocalsCode.call("add", LocalsCode.LOCALS, Type.INT_TYPE));
        exit.outputs().stream()
            .forEach(v -> code.add(LocalsCode.add(exit.types().locals().get(v), v)));
        for (Object type : exit.types().stack()) {
          Temporary value = Temporary.in(twin, Types.typeOf(type));
          code.insert(value.store());
          code.add(LocalsCode.add(type, value.index()));
        }
        code.add(new InsnNode(ARETURN));
      }
    }
    return code;
  }

  private void weaveOffer(Block block, MethodNode twin, Checks checks) {
    AbstractInsnNode entry = flow.code[block.entry()];
    Types types = block.types();
    Temporary lock = Temporary.in(method, Code.OBJECT);
    InsnList inputs = Code.listOf(LocalsCode.create());
    block.inputs().stream().forEach(v -> inputs.add(addInput(block, v, checks)));
    InsnList code = Code.listOf(new InsnNode(DUP));
    if (formOf(block) == Site.Form.EXPLICIT) {
      code.add(Code.listOf(lock.store(), lock.load()));
      inputs.add(LocalsCode.add(Code.OBJECT.getInternalName(), lock.index()));
    }
    LabelNode inPlace = new LabelNode();
    code.add(Twins.offer(owner, twin, formOf(block), inputs, inPlace));
    code.add(goToExits(block));
    code.add(Code.listOf(inPlace, types.frame(Code.OBJECT.getInternalName()), new InsnNode(POP)));
    if (formOf(block) == Site.Form.BLOCK) {
      // The monitor's own pass looks for its variable just before it is entered.
      code.add(Code.listOf(new InsnNode(POP), new VarInsnNode(ALOAD, Locking.variableOf(entry))));
    }
    method.instructions.insertBefore(entry, code);
  }

  private InsnList addInput(Block block, int variable, Checks checks) {
    return onlyGivesOutlets(block, variable, checks)
        ? Code.listOf(
            new VarInsnNode(ALOAD, variable),
            LocalsCode.call("addOwner", LocalsCode.LOCALS, Code.OBJECT))
        : LocalsCode.add(block.types().locals().get(variable), variable);
  }

  /** Such an input need not travel, so a service may have any other fields beside its logger. */
  private boolean onlyGivesOutlets(Block block, int variable, Checks checks) {
    List<AbstractInsnNode> uses =
        block.instructions().stream()
            .mapToObj(i -> flow.code[i])
            .filter(each -> each instanceof VarInsnNode use && use.var == variable)
            .toList();
    return !uses.isEmpty()
        && uses.stream()
            .allMatch(
                use -> use.getOpcode() == ALOAD && checks.outletReadBy(use.getNext()) != null);
  }

  /** Takes the lock and the outputs from the stack. */
  private InsnList goToExits(Block block) {
    LabelNode[] cases =
        block.exits().stream().map(any -> new LabelNode()).toArray(LabelNode[]::new);
    InsnList code = Code.listOf(new InsnNode(DUP));
    code.add(LocalsCode.next(INTEGER));
    code.add(new TableSwitchInsnNode(0, cases.length - 1, cases[0], cases));
    Temporary outputs = Temporary.in(method, LocalsCode.LOCALS);
    for (int i = 0; i < cases.length; i++) {
      Block.Exit exit = block.exits().get(i);
      code.add(Code.listOf(cases[i], block.types().frame(LocalsCode.LOCALS.getInternalName())));
      List<Object> locals = exit.types().locals();
      for (int variable = 0; variable < locals.size(); variable++) {
        if (exit.outputs().get(variable)) {
          code.add(LocalsCode.restore(locals.get(variable), variable));
        } else if (block.written().get(variable)) {
          code.add(LocalsCode.blank(locals.get(variable), variable));
        }
      }
      code.add(Code.listOf(outputs.store(), new InsnNode(POP)));
      for (Object type : exit.types().stack()) {
        code.add(outputs.load());
        code.add(LocalsCode.next(type));
      }
      code.add(new JumpInsnNode(GOTO, labelAfter(exit)));
    }
    return code;
  }

  /** Returns a jump target that lies beyond the ranges which end with the exit. */
  private LabelNode labelAfter(Block.Exit exit) {
    AbstractInsnNode next = flow.code[exit.index()].getNext();
    while (next.getOpcode() < 0 && !(next instanceof FrameNode)) {
      next = next.getNext();
    }
    LabelNode label = new LabelNode();
    method.instructions.insertBefore(next, label);
    if (!(next instanceof FrameNode)) {
      method.instructions.insert(label, exit.types().frame());
    }
    return label;
  }
}
