package io.oneheap.agent.application;

import io.oneheap.agent.classfile.Code;
import io.oneheap.agent.classfile.Hierarchy;
import io.oneheap.agent.classfile.Outline;
import io.oneheap.runtime.arrays.ArrayAccess;
import io.oneheap.runtime.arrays.IndexedArrays;
import io.oneheap.runtime.spi.Woven;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.Method;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Frame;

/**
 * Finds the reads of fields whose array one method only indexes, measures and tests for null, and
 * sends those uses to {@link IndexedArrays}. It comes after all other passes, so that a use by any
 * of their hooks counts too.
 */
final class IndexedArrayWeaver extends BasicInterpreter {
  private static final String ARRAY_ACCESS = Type.getInternalName(ArrayAccess.class);

  /** A value that may come from these reads. If it is mixed, it has more than one source. */
  private static final class Read extends BasicValue {
    final Set<AbstractInsnNode> reads;
    final boolean isMixed;

    Read(Set<AbstractInsnNode> reads, boolean isMixed) {
      super(Type.getType(Read.class)); // So that no other value equals it.
      this.reads = reads;
      this.isMixed = isMixed;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Read read && reads.equals(read.reads) && isMixed == read.isMixed;
    }

    @Override
    public int hashCode() {
      return reads.hashCode();
    }
  }

  /** The reads whose arrays are not known to have other uses, with the getter that each gets. */
  private final Map<AbstractInsnNode, Method> indexers = new HashMap<>();

  private final Set<AbstractInsnNode> sources = new HashSet<>();
  private final Map<AbstractInsnNode, Read> uses = new HashMap<>();

  private IndexedArrayWeaver() {
    super(ASM9);
  }

  static void weave(String owner, MethodNode method, Hierarchy hierarchy) {
    IndexedArrayWeaver weaver = new IndexedArrayWeaver();
    for (AbstractInsnNode instruction : method.instructions) {
      if (instruction instanceof MethodInsnNode call
          && call.name.startsWith(Woven.GETTER_PREFIX)
          && call.desc.contains(")[")) {
        weaver.consider(call, hierarchy);
      }
    }
    if (!weaver.indexers.isEmpty()) {
      try {
        weaver.rewrite(method, new Analyzer<>(weaver).analyzeAndComputeMaxs(owner, method));
      } catch (AnalyzerException e) {
        return; // The method is right as it is.
      }
    }
  }

  private void consider(MethodInsnNode getter, Hierarchy hierarchy) {
    String name = getter.name.substring(Woven.GETTER_PREFIX.length());
    String declarer = Type.getArgumentTypes(getter.desc)[0].getInternalName();
    for (Outline outline : hierarchy.lineage(declarer).stream().limit(1).toList()) {
      FieldNode field = outline.field(name, Type.getReturnType(getter.desc).getDescriptor());
      if (field != null && outline.isShared(field) && Accessors.hasIndexer(field)) {
        sources.add(getter);
        indexers.put(getter, Accessors.indexer(declarer, name));
      }
    }
  }

  private void rewrite(MethodNode method, @Nullable Frame<BasicValue>[] frames) {
    AbstractInsnNode[] code = method.instructions.toArray();
    for (int i = 0; i < code.length; i++) {
      Method indexer = indexers.get(code[i]);
      Frame<BasicValue> values = frames[i];
      if (code[i] instanceof FrameNode frame && values != null) {
        widen(frame, values);
      } else if (code[i] instanceof MethodInsnNode getter && indexer != null && values != null) {
        getter.name = indexer.getName();
        getter.desc = indexer.getDescriptor();
      } else if (mayBeStandIn(uses.get(code[i]))) {
        method.instructions.set(code[i], hookFor(code[i]));
      }
    }
  }

  private static MethodInsnNode hookFor(AbstractInsnNode use) {
    if (!(use instanceof MethodInsnNode access)) {
      return Code.hook(IndexedArrays.class, "length", Type.INT_TYPE, Code.OBJECT);
    }
    Type[] parameters = Type.getArgumentTypes(access.desc);
    String name = access.name + Code.suffix(parameters[0].getElementType());
    parameters[0] = Code.OBJECT;
    return Code.hook(IndexedArrays.class, name, Type.getReturnType(access.desc), parameters);
  }

  private void widen(FrameNode frame, Frame<BasicValue> values) {
    frame.local = new ArrayList<>(frame.local);
    frame.stack = new ArrayList<>(frame.stack);
    int variable = 0;
    for (int i = 0; i < frame.local.size() && variable < values.getLocals(); i++) {
      Object type = frame.local.get(i);
      frame.local.set(i, widened(type, values.getLocal(variable)));
      variable += LONG.equals(type) || DOUBLE.equals(type) ? 2 : 1;
    }
    for (int i = 0; i < frame.stack.size(); i++) {
      frame.stack.set(i, widened(frame.stack.get(i), values.getStack(i)));
    }
  }

  private Object widened(Object type, BasicValue value) {
    return type instanceof String && mayBeStandIn(value) ? Code.OBJECT.getInternalName() : type;
  }

  private boolean mayBeStandIn(@Nullable BasicValue value) {
    return value instanceof Read read && read.reads.stream().anyMatch(indexers::containsKey);
  }

  private void escapes(BasicValue value) {
    if (value instanceof Read read) {
      indexers.keySet().removeAll(read.reads);
    }
  }

  private void isIndexedBy(BasicValue array, AbstractInsnNode use) {
    if (array instanceof Read read && !read.isMixed) {
      uses.put(use, read);
    } else {
      escapes(array);
    }
  }

  @Override
  public BasicValue merge(BasicValue one, BasicValue other) {
    if (one.equals(other) || !(one instanceof Read || other instanceof Read)) {
      return super.merge(one, other);
    }
    Set<AbstractInsnNode> reads = new HashSet<>();
    for (BasicValue value : List.of(one, other)) {
      if (value instanceof Read read) {
        reads.addAll(read.reads);
      }
    }
    return new Read(reads, true);
  }

  @Override
  public BasicValue unaryOperation(AbstractInsnNode step, BasicValue value)
      throws AnalyzerException {
    if (step.getOpcode() == ARRAYLENGTH) {
      isIndexedBy(value, step);
    } else if (step.getOpcode() != IFNULL && step.getOpcode() != IFNONNULL) {
      escapes(value);
    }
    return super.unaryOperation(step, value);
  }

  @Override
  public BasicValue binaryOperation(AbstractInsnNode step, BasicValue first, BasicValue second)
      throws AnalyzerException {
    List.of(first, second).forEach(this::escapes);
    return super.binaryOperation(step, first, second);
  }

  @Override
  public BasicValue ternaryOperation(
      AbstractInsnNode step, BasicValue first, BasicValue second, BasicValue third)
      throws AnalyzerException {
    List.of(first, second, third).forEach(this::escapes);
    return super.ternaryOperation(step, first, second, third);
  }

  @Override
  public BasicValue naryOperation(AbstractInsnNode step, List<? extends BasicValue> values)
      throws AnalyzerException {
    for (int i = 0; i < values.size(); i++) {
      if (i == 0 && step instanceof MethodInsnNode call && call.owner.equals(ARRAY_ACCESS)) {
        isIndexedBy(values.get(i), step);
      } else {
        escapes(values.get(i));
      }
    }
    return sources.contains(step)
        ? new Read(Set.of(step), false)
        : super.naryOperation(step, values);
  }
}
