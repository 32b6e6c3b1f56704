package io.oneheap.runtime.jvm;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_ENUM;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ACC_TRANSIENT;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.PUTSTATIC;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** The methods that fill a transient cache, and all that they call. Not for programs. */
public final class FillingCode {
  /** These only compute or log. Any other may fetch a key, or differ between nodes. */
  private static final Pattern PLAIN =
      Pattern.compile(
          "\\[.*|java/(lang/(?!System\\.get[EPep]|\\w*ThreadLocal|Process|reflect/)"
              + "|math/|text/|time/|util/(?!prefs/|ServiceLoader)|io/(Print|String)|nio/charset/).*"
              + "|(kotlin|scala)/(?!io/).*|com/google/common/(base|collect)/.*"
              + "|org/apache/commons/lang3/.*|.*/(Log|Logger)(Factory|Manager)?\\..*");

  /** The JDK's clocks, random numbers, counters and threads. */
  private static final Pattern VARYING_CALL =
      Pattern.compile(
          "java/(lang/(System\\.(currentTimeMillis|nanoTime)|Math\\.random|Thread\\.current)"
              + "|time/(Clock|InstantSource|.*\\.now\\()"
              + "|util/(Date\\.<init>\\(\\)|UUID\\.random|concurrent/atomic/.*And)"
              + "|.*Random\\w*\\.next)");

  /** The fields that a class reads in the methods that the JDK calls unseen. */
  private static final ClassValue<Set<String>> READ_FOR_JDK =
      new ClassValue<>() {
        @Override
        protected Set<String> computeValue(Class<?> type) {
          OwnCode own = OwnCode.of(type);
          Set<MethodNode> methods =
              own.reachedFrom(it -> it.name.matches("toString|hashCode|equals|compareTo"));
          return own.fieldsIn(methods.stream().flatMap(OwnCode::stepsOf), GETFIELD);
        }
      };

  private final Class<?> type;
  private final Map<String, OwnCode> lineages = new HashMap<>();
  private final List<AbstractInsnNode> steps = new ArrayList<>();
  private final Set<String> followed = new HashSet<>();
  private final Set<String> ownFields = new HashSet<>();
  private final Set<String> allFields = new HashSet<>();
  private final boolean hasVaryingCall;
  private boolean isSelfContained = true;

  public FillingCode(Class<?> type, Field cache) {
    this.type = type;
    OwnCode own = lineageOf(Type.getInternalName(type));
    own.methods()
        .filter(method -> !method.name.equals("<init>"))
        .filter(method -> own.fieldsIn(OwnCode.stepsOf(method), PUTFIELD).contains(cache.getName()))
        .forEach(this::enter);
    for (int at = 0; at < steps.size() && isSelfContained; at++) {
      AbstractInsnNode step = steps.get(at);
      Call.in(step).forEach(this::follow);
      if (step.getOpcode() == GETFIELD || step.getOpcode() == GETSTATIC) {
        follow((FieldInsnNode) step);
      }
    }
    ownFields.addAll(own.fieldsIn(steps.stream(), GETFIELD));
    hasVaryingCall = steps.stream().anyMatch(FillingCode::isVaryingCall);
  }

  /** Tells whether a step gives another result each time, as a clock does. */
  public static boolean isVaryingCall(AbstractInsnNode step) {
    return step instanceof MethodInsnNode call
        && VARYING_CALL.matcher(call.owner + "." + call.name + call.desc).lookingAt();
  }

  public boolean hasVaryingCall() {
    return hasVaryingCall;
  }

  /** Tells whether it may read this field of any object that it comes to. */
  public boolean mayRead(Field field) {
    Class<?> declarer = field.getDeclaringClass();
    return allFields.contains(field.getName())
        || declarer.isRecord()
        || (!declarer.isAssignableFrom(type)
            && READ_FOR_JDK.get(declarer).contains(field.getName()));
  }

  /**
   * Tells whether the value rests on nothing but the heap and the program's code. Then it is no
   * secret to whoever has those.
   */
  public boolean isSelfContained() {
    return isSelfContained;
  }

  /** Tells whether it reads this field of the cache's class. */
  public boolean reads(String field) {
    return ownFields.contains(field);
  }

  private void follow(Call call) {
    if (!followed.add(call.owner() + "." + call.name() + call.descriptor())) {
      return;
    } else if (!isProgram(call.owner())) {
      isSelfContained &= PLAIN.matcher(call.owner() + "." + call.name()).matches();
      return;
    }
    boolean isOwn = lineageOf(Type.getInternalName(type)).has(call.owner());
    List<MethodNode> named = methodsFor(call, isOwn ? Type.getInternalName(type) : call.owner());
    named.forEach(this::enter);
    if (!isOwn && named.stream().anyMatch(method -> (method.access & ACC_ABSTRACT) != 0)) {
      ProgramClasses.mentioning(type, call.name()).stream()
          .filter(other -> lineageOf(other.name).has(call.owner()))
          .flatMap(other -> methodsFor(call, other.name).stream())
          .forEach(this::enter);
    }
  }

  private List<MethodNode> methodsFor(Call call, String className) {
    return inProgram(className).flatMap(it -> it.methods.stream()).filter(call::fits).toList();
  }

  private void follow(FieldInsnNode read) {
    allFields.add(read.name);
    if (!followed.add(read.owner + "." + read.name)) {
      return;
    } else if (!isProgram(read.owner)) {
      isSelfContained &= PLAIN.matcher(read.owner + "." + read.name).matches();
    }
    for (ClassNode declarer : inProgram(read.owner).toList()) {
      for (FieldNode field : declarer.fields) {
        if (field.name.equals(read.name) && read.getOpcode() == GETSTATIC) {
          addInitializer(declarer, field);
        } else if (field.name.equals(read.name) && (field.access & ACC_TRANSIENT) != 0) {
          isSelfContained &= isFilledLazily(declarer, field);
        }
      }
    }
  }

  /** Another cache is as plain as its own code. Any other transient field is the node's. */
  private boolean isFilledLazily(ClassNode declarer, FieldNode field) {
    OwnCode own = new OwnCode(List.of(declarer));
    List<MethodNode> writers =
        own.methods()
            .filter(it -> own.fieldsIn(OwnCode.stepsOf(it), PUTFIELD).contains(field.name))
            .filter(it -> own.fieldsIn(OwnCode.stepsOf(it), GETFIELD).contains(field.name))
            .toList();
    writers.forEach(this::enter);
    return !writers.isEmpty();
  }

  private void addInitializer(ClassNode declarer, FieldNode field) {
    isSelfContained &= (field.access & ACC_FINAL) != 0;
    if ((field.access & (ACC_ENUM | ACC_SYNTHETIC)) != 0) {
      return;
    }
    for (MethodNode method : declarer.methods) {
      OwnCode.stepsOf(method)
          .filter(it -> it.getOpcode() == PUTSTATIC && ((FieldInsnNode) it).name.equals(field.name))
          .forEach(store -> steps.addAll(Statement.leadingTo(store, declarer.name, method)));
    }
  }

  private void enter(MethodNode method) {
    OwnCode.stepsOf(method).forEach(steps::add);
  }

  private Stream<ClassNode> inProgram(String className) {
    return lineageOf(className).classes().stream().filter(each -> isProgram(each.name));
  }

  private OwnCode lineageOf(String className) {
    return lineages.computeIfAbsent(
        className, any -> new OwnCode(OwnCode.withSupertypes(type, className).toList()));
  }

  private static boolean isProgram(String className) {
    return Installation.get().packages().contain(className);
  }
}
