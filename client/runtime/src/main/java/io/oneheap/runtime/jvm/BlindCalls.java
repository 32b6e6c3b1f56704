package io.oneheap.runtime.jvm;

import static org.objectweb.asm.Opcodes.ACC_BRIDGE;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Judges the calls that {@link Callees} cannot follow while an object is made: reflection, and a
 * function or a library that is given the object. Where the code shows what such a call may lead
 * to, that is a <i>lead</i>. Any other is <i>unseen</i>, and may set any field. For one thread.
 */
final class BlindCalls {
  /** These only keep or print what they are given, or pass it to the functions among it. */
  private static final Pattern PLAIN =
      Pattern.compile(
          "\\[.*|javax?/(?!lang/reflect/Constructor|beans/(Statement|Expression)).*"
              + "|(kotlin|scala)/(?!reflect/).*|com/google/common/(base|collect)/.*"
              + "|.*/(Log|Logger|Assert|Validate)");

  private static final Pattern FUNCTION =
      Pattern.compile("java/util/function/.*|kotlin/jvm/functions/.*");

  private final Callees callees;
  private final OwnCode own;
  private final Origins origins;
  private final Whereabouts object;
  private final Set<Call> calls = new HashSet<>();
  private final Set<Use> uses = new HashSet<>();
  private @Nullable String unseen;

  private record Use(int opcode, String owner, String field) {}

  BlindCalls(Callees callees, OwnCode own) {
    this.callees = callees;
    this.own = own;
    origins = new Origins(callees::lineageOf);
    object = new Whereabouts(own, origins);
  }

  /** Grows with each finding. One may lead to others in the methods that were searched before. */
  int size() {
    return calls.size() + uses.size() + object.size();
  }

  /** Names the first unseen call. */
  @Nullable String unseen() {
    return unseen;
  }

  /** Returns steps that do in the open what the calls may do. */
  Stream<AbstractInsnNode> leads() {
    return Stream.concat(
        uses.stream().map(it -> new FieldInsnNode(it.opcode, it.owner, it.field, "")),
        calls.stream().map(BlindCalls::stepFor));
  }

  private static AbstractInsnNode stepFor(Call call) {
    int opcode = call.isVirtual() ? INVOKEVIRTUAL : INVOKESPECIAL;
    return new MethodInsnNode(opcode, call.owner(), call.name(), call.descriptor());
  }

  void search(Collection<MethodNode> methods) {
    for (MethodNode method : methods) {
      for (AbstractInsnNode step : method.instructions) {
        List<Set<AbstractInsnNode>> operands = origins.ofOperands(method, step);
        boolean isGiven = operands.stream().anyMatch(it -> object.include(method, it));
        if (isGiven) {
          object.follow(method, step);
        }
        if (step instanceof MethodInsnNode call && !operands.isEmpty()) {
          judgeReflection(method, call, operands);
          if (isGiven) {
            Call.in(call).forEach(this::judgeTaker);
            judgeFunctions(method, call, operands);
          }
        }
      }
    }
  }

  /** A library's constructor is taken only to keep the object. */
  private void judgeTaker(Call call) {
    String declarer = callees.declarerOf(call);
    if (own.has(declarer) || isProgram(declarer)) {
      if (!callees.findsCodeOf(call)) {
        giveUpAt(call); // It is native, or a proxy's.
      }
    } else if (!call.constructs() && !PLAIN.matcher(declarer).matches()) {
      giveUpAt(call);
    }
  }

  private void judgeReflection(
      MethodNode method, MethodInsnNode step, List<Set<AbstractInsnNode>> operands) {
    String member = step.owner + "." + step.name;
    boolean isStore = member.startsWith("java/lang/reflect/Field.set") && operands.size() == 3;
    boolean isRead = member.equals("java/lang/reflect/Field.get");
    boolean isHandle = member.startsWith("java/lang/invoke/MethodHandle.invoke");
    if (!(isStore || isRead || isHandle || member.equals("java/lang/reflect/Method.invoke"))) {
      return;
    }
    Set<String> names = namesIn(origins.partsOf(method, operands.get(0)));
    boolean isSeen = !names.isEmpty();
    if (isStore || isRead) {
      addUses(isStore ? PUTFIELD : GETFIELD, names);
      isSeen |= isRead;
    } else {
      boolean isOnObject =
          operands.size() > 1
              && object.include(method, operands.get(1))
              && operands.stream().skip(2).noneMatch(it -> object.include(method, it));
      boolean isField = isHandle && addUses(PUTFIELD, names);
      isSeen = isOnObject && (isSeen || !isHandle) && (addOwnMethods(names) || isField);
    }
    if (!isSeen) {
      Call.in(step).forEach(this::giveUpAt);
    }
  }

  /** Returns the literals by which a member was looked up, or none if its name is worked out. */
  private static Set<String> namesIn(Set<AbstractInsnNode> parts) {
    Set<String> names = new HashSet<>();
    for (AbstractInsnNode part : parts) {
      if (part instanceof LdcInsnNode constant && constant.cst instanceof String name) {
        names.add(name);
      } else if (descriptorOf(part).matches(".*L(java/lang/String|.*/(Field|Method|MethodHandle));")
          && !(part instanceof MethodInsnNode call && call.owner.matches(".*/(Class|.*Lookup)"))) {
        return Set.of();
      }
    }
    return names;
  }

  /** Returns a descriptor that ends with the type of a step's result, if the step has one. */
  private static String descriptorOf(AbstractInsnNode step) {
    if (step instanceof Origins.Parameter parameter) {
      return parameter.type.getDescriptor();
    } else if (step instanceof FieldInsnNode read) {
      return read.desc;
    } else if (step instanceof InvokeDynamicInsnNode call) {
      return call.desc;
    } else if (step instanceof TypeInsnNode cast && cast.getOpcode() == CHECKCAST) {
      return "L" + cast.desc + ";";
    }
    return step instanceof MethodInsnNode call ? call.desc : "";
  }

  private boolean addUses(int opcode, Set<String> names) {
    List<Use> named = new ArrayList<>();
    for (ClassNode each : own.classes()) {
      each.fields.stream()
          .filter(field -> names.contains(field.name))
          .forEach(field -> named.add(new Use(opcode, each.name, field.name)));
    }
    uses.addAll(named);
    return !named.isEmpty();
  }

  /** With no names, that is all of them. */
  private boolean addOwnMethods(Set<String> names) {
    List<Call> named = new ArrayList<>();
    for (ClassNode each : own.classes()) {
      each.methods.stream()
          .filter(it -> names.isEmpty() ? !it.name.startsWith("<") : names.contains(it.name))
          .forEach(it -> named.add(new Call(each.name, it.name, it.desc, true)));
    }
    named.forEach(this::addLead);
    return !named.isEmpty();
  }

  /** The JDK may pass the object to any function that the same call is given. */
  private void judgeFunctions(
      MethodNode method, MethodInsnNode call, List<Set<AbstractInsnNode>> operands) {
    if (call.name.equals("<init>") || !PLAIN.matcher(call.owner).matches()) {
      return;
    }
    List<Type> types = new ArrayList<>(List.of(Type.getArgumentTypes(call.desc)));
    if (call.getOpcode() != INVOKESTATIC) {
      types.add(0, Type.getObjectType(call.owner));
    }
    for (int at = 0; at < types.size(); at++) {
      String type = types.get(at).getInternalName();
      if (FUNCTION.matcher(type).matches()) {
        origins.partsOf(method, operands.get(at)).forEach(part -> judgeFunction(part, type));
      }
    }
  }

  private void judgeFunction(AbstractInsnNode part, String type) {
    if (part instanceof InvokeDynamicInsnNode lambda) {
      Call.in(lambda).forEach(this::addLead);
    } else if (part.getOpcode() == NEW && isProgram(((TypeInsnNode) part).desc)) {
      callbacksOf(((TypeInsnNode) part).desc, type).forEach(this::addLead);
    } else if (isFromLibrary(part)) {
      unseen = unseen == null ? "a library's " + type.replace('/', '.') : unseen;
    } else if (part.getOpcode() != CHECKCAST
        && !(part instanceof MethodInsnNode call && call.owner.startsWith("java/"))) {
      for (ClassNode each : own.classes()) {
        callees.mentioning(each.name).forEach(other -> addFunctionsIn(other, type));
      }
    }
  }

  private static boolean isFromLibrary(AbstractInsnNode part) {
    String maker = "[";
    if (part instanceof MethodInsnNode call) {
      maker = call.owner;
    } else if (part instanceof FieldInsnNode read) {
      maker = read.owner;
    } else if (part.getOpcode() == NEW) {
      maker = ((TypeInsnNode) part).desc;
    }
    return !isProgram(maker) && !PLAIN.matcher(maker).matches();
  }

  /** A function of unknown origin may be any of the program's that takes the object's class. */
  private void addFunctionsIn(ClassNode other, String type) {
    callbacksOf(other.name, type)
        .filter(it -> takesOwnClass(it.descriptor()))
        .forEach(this::addLead);
    for (AbstractInsnNode step : other.methods.stream().flatMap(OwnCode::stepsOf).toList()) {
      if (step instanceof InvokeDynamicInsnNode lambda
          && lambda.bsm.getOwner().equals("java/lang/invoke/LambdaMetafactory")
          && callees.lineageOf(Type.getReturnType(lambda.desc).getInternalName()).has(type)
          && takesOwnClass(((Type) lambda.bsmArgs[2]).getDescriptor())) {
        Call.in(lambda).forEach(this::addLead);
      }
    }
  }

  /** Returns the methods by which a class is such a function, if it is one. */
  private Stream<Call> callbacksOf(String className, String type) {
    OwnCode lineage = callees.lineageOf(className);
    List<String> names =
        lineage.classes().stream()
            .filter(each -> each.name.equals(type))
            .flatMap(each -> each.methods.stream().map(method -> method.name))
            .toList();
    return lineage.classes().stream()
        .filter(each -> isProgram(each.name))
        .flatMap(each -> each.methods.stream())
        .filter(method -> names.contains(method.name) && (method.access & ACC_BRIDGE) == 0)
        .map(method -> new Call(className, method.name, method.desc, true));
  }

  private boolean takesOwnClass(String descriptor) {
    return Stream.of(Type.getArgumentTypes(descriptor))
        .anyMatch(it -> own.has(it.getInternalName()));
  }

  private void addLead(Call call) {
    object.noteTaker(call);
    judgeTaker(call);
    calls.add(call);
  }

  private void giveUpAt(Call call) {
    unseen = unseen == null ? call.owner().replace('/', '.') + "." + call.name() : unseen;
  }

  private static boolean isProgram(String className) {
    return Installation.get().packages().contain(className);
  }
}
