package io.oneheap.runtime.types;

import static java.util.Objects.requireNonNull;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import io.oneheap.UnshareableException;
import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.jvm.OwnCode;
import io.oneheap.runtime.jvm.PrivateFields;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An exception's message, cause, trace and suppressed exceptions, and its other JDK fields. */
final class ExceptionState extends JdkState {
  private static final Field MESSAGE = PrivateFields.field(Throwable.class, "detailMessage");
  private static final Field CAUSE = PrivateFields.field(Throwable.class, "cause");
  private static final Field TRACE = PrivateFields.field(Throwable.class, "stackTrace");
  private static final Field SUPPRESSED =
      PrivateFields.field(Throwable.class, "suppressedExceptions");
  private static final List<Part> COMMON =
      List.of(
          new Part(Throwable.class, "message", String.class),
          new Part(Throwable.class, "cause", Throwable.class),
          new Part(Throwable.class, "stackTrace", List.class),
          new Part(Throwable.class, "suppressed", List.class));

  private final List<Field> others;

  ExceptionState(Class<?> type) {
    super(type, true, partsOf(type));
    others = fieldsOf(type);
  }

  private static List<Part> partsOf(Class<?> type) {
    return Stream.concat(
            COMMON.stream(),
            fieldsOf(type).stream()
                .map(
                    field -> new Part(field.getDeclaringClass(), field.getName(), field.getType())))
        .toList();
  }

  /** The JDK's transient fields are caches, such as that of a NullPointerException's message. */
  private static List<Field> fieldsOf(Class<?> type) {
    List<Field> fields = new ArrayList<>();
    for (Class<?> each = type; each != Throwable.class; each = each.getSuperclass()) {
      for (Field field : each.getDeclaredFields()) {
        if ((field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0) {
          fields.add(field);
        }
      }
    }
    return fields;
  }

  @Override
  public @Nullable String flaw() {
    return others.stream()
        .filter(ExceptionState::canChange)
        .map(
            field ->
                "Its field %s.%s can change in ways that OneHeap cannot track. Store its message, or an exception of your own."
                    .formatted(field.getDeclaringClass().getName(), field.getName()))
        .findFirst()
        .orElse(null);
  }

  private static boolean canChange(Field field) {
    int modifiers = field.getModifiers();
    if (field.getType().isArray() || Modifier.isVolatile(modifiers)) {
      return true;
    } else if (Modifier.isFinal(modifiers) || Modifier.isPublic(modifiers)) {
      return !Modifier.isFinal(modifiers);
    }
    OwnCode code = OwnCode.ofOne(field.getDeclaringClass());
    return Modifier.isProtected(modifiers)
        || code.fieldsIn(
                code.methods()
                    .filter(each -> !each.name.equals("<init>") && !each.name.equals("readObject"))
                    .flatMap(OwnCode::stepsOf),
                PUTFIELD)
            .contains(field.getName());
  }

  @Override
  public @Nullable Object[] read(Object instance) {
    Throwable thrown = (Throwable) instance;
    List<@Nullable Object> values = new ArrayList<>();
    // The JVM works out this message from its own record of the stack.
    boolean isLazy = thrown.getClass() == NullPointerException.class;
    values.add(isLazy ? thrown.getMessage() : JdkInternals.get(thrown, MESSAGE));
    Object cause = JdkInternals.get(thrown, CAUSE);
    values.add(cause == thrown ? null : cause);
    values.add(List.of(thrown.getStackTrace()));
    values.add(
        JdkInternals.get(thrown, SUPPRESSED) == null ? null : List.of(thrown.getSuppressed()));
    others.forEach(field -> values.add(JdkInternals.get(thrown, field)));
    return values.toArray();
  }

  @Override
  public void fill(Object instance, @Nullable Object[] parts) {
    JdkInternals.set(instance, MESSAGE, parts[0]);
    JdkInternals.set(instance, CAUSE, parts[1]);
    List<?> trace = (List<?>) requireNonNull(parts[2]);
    JdkInternals.set(instance, TRACE, trace.toArray(new StackTraceElement[0]));
    JdkInternals.set(
        instance, SUPPRESSED, parts[3] instanceof List<?> all ? new ArrayList<>(all) : null);
    for (int i = 0; i < others.size(); i++) {
      JdkInternals.set(instance, others.get(i), parts[COMMON.size() + i]);
    }
  }

  /** Another node makes an exception's causes before the exception, so they cannot lead to it. */
  @Override
  public void requireShareable(Object instance) {
    Set<Throwable> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    List<Throwable> next = new ArrayList<>(List.of((Throwable) instance));
    while (!next.isEmpty()) {
      Throwable each = next.remove(next.size() - 1);
      if (seen.add(each)) {
        next.addAll(List.of(each.getSuppressed()));
        Stream.ofNullable(each.getCause()).forEach(next::add);
      } else if (each == instance) {
        throw new UnshareableException(
            "Its causes or suppressed exceptions lead back to it. Store its message, or a new"
                + " exception.");
      }
    }
  }

  @Override
  public List<Class<?>> classesToDivert() {
    return List.of(Throwable.class);
  }

  @Override
  public String remedyForCall(String method) {
    return "Wrap it in a new exception, and change that.";
  }
}
