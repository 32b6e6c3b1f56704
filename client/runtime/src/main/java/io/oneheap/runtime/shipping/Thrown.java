package io.oneheap.runtime.shipping;

import static java.util.Objects.requireNonNull;

import io.oneheap.UnshareableException;
import io.oneheap.protocol.Composite;
import io.oneheap.runtime.fields.ReflectiveAccess;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.jvm.PrivateFields;
import io.oneheap.runtime.sharing.Shared;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Carries an exception from a twin to its caller: its class, message, cause, fields and the frames
 * of the body. The copy is made with no constructor, and only of the JDK's classes and those in the
 * named packages.
 */
final class Thrown {
  private static final int MAX_CAUSES = 8;
  private static final int MAX_FRAMES = 32;

  // The parts of a packed exception.
  private static final int CLASS = 0;
  private static final int MESSAGE = 1;
  private static final int CAUSE = 2;
  private static final int FRAMES = 3;
  private static final int FIELDS = 4;
  private static final int MAY_SUPPRESS = 5;

  private static final VarHandle MESSAGE_FIELD =
      PrivateFields.find(Throwable.class, "detailMessage");
  private static final VarHandle CAUSE_FIELD = PrivateFields.find(Throwable.class, "cause");

  /** Null if the exception's constructor has turned suppression off. */
  private static final VarHandle SUPPRESSED =
      PrivateFields.find(Throwable.class, "suppressedExceptions");

  private Thrown() {}

  /**
   * Refuses whatever the copy would not show faithfully. It reads fields, since an override of
   * {@code getMessage} or {@code getCause} must run on the caller's thread.
   */
  static Composite pack(Throwable thrown, Parcel parcel, Site site) throws Parcel.CannotSend {
    return pack(thrown, parcel, site, 0);
  }

  private static Composite pack(Throwable thrown, Parcel parcel, Site site, int depth)
      throws Parcel.CannotSend {
    if (depth > MAX_CAUSES || thrown.getSuppressed().length > 0) {
      throw cannotSend(thrown, "has suppressed exceptions, or too many causes");
    } else if (Shared.handleOf(thrown) != null) {
      throw cannotSend(thrown, "is shared");
    } else if (classNamed(thrown.getClass().getName(), site.owner) != thrown.getClass()) {
      throw cannotSend(thrown, "is not from the JDK or the agent's packages");
    }
    List<@Nullable Object> fields = new ArrayList<>();
    for (Field field : fieldsOf(thrown.getClass())) {
      fields.add(parcel.plain(field.toString()));
      fields.add(parcel.pack(valueOf(field, thrown)));
    }
    // The JVM describes a null pointer only when asked. A cause of itself stands for none yet.
    boolean isDescribed = thrown.getClass() == NullPointerException.class;
    Throwable cause = (Throwable) CAUSE_FIELD.get(thrown);
    return row(
        parcel.plain(thrown.getClass().getName()),
        parcel.plain(isDescribed ? thrown.getMessage() : (String) MESSAGE_FIELD.get(thrown)),
        cause == null || (Object) cause == thrown ? null : pack(cause, parcel, site, depth + 1),
        packFrames(thrown, parcel, site),
        row(fields.toArray()),
        parcel.plain((Object) SUPPRESSED.get(thrown) != null));
  }

  /** Packs the frames down to the section's own, as they would be in place. */
  private static Composite packFrames(Throwable thrown, Parcel parcel, Site site)
      throws Parcel.CannotSend {
    List<@Nullable Object> frames = new ArrayList<>();
    for (StackTraceElement frame : thrown.getStackTrace()) {
      boolean isTwin = frame.getMethodName().equals(site.twinName);
      if (frames.size() == MAX_FRAMES || (isTwin && site.form.isWholeMethod())) {
        break;
      }
      frames.add(
          row(
              parcel.plain(frame.getClassName()),
              parcel.plain(isTwin ? site.method : frame.getMethodName()),
              parcel.plain(frame.getFileName()),
              parcel.plain(frame.getLineNumber())));
      if (isTwin) {
        break;
      }
    }
    return row(frames.toArray());
  }

  /** Returns the copy, whose trace goes on with the caller of the section's method. */
  static Throwable unpack(@Nullable Object packed, Parcel parcel, Site site) {
    List<StackTraceElement> beneath =
        Arrays.stream(new Throwable().getStackTrace())
            .dropWhile(frame -> frame.getClassName().startsWith(Thrown.class.getPackageName()))
            .skip(1)
            .toList();
    return unpack(packed, parcel, site, beneath);
  }

  /** Takes the parts in the order in which they were packed, since the parcel numbers them. */
  private static Throwable unpack(
      @Nullable Object packed, Parcel parcel, Site site, List<StackTraceElement> beneath) {
    List<@Nullable Object> parts = partsOf(packed);
    Throwable copy = (Throwable) JdkInternals.allocate(classOf(parts, site.owner));
    List<@Nullable Object> values = partsOf(parts.get(FIELDS));
    for (int i = 0; i < values.size(); i += 2) {
      Object value = parcel.unpack(values.get(i + 1));
      for (Field field : fieldsOf(copy.getClass())) {
        if (field.toString().equals(values.get(i))) {
          JdkInternals.set(copy, field, value);
        }
      }
    }
    Object cause = parts.get(CAUSE);
    setInThrowable(copy, "detailMessage", parts.get(MESSAGE));
    setInThrowable(copy, "cause", cause == null ? copy : unpack(cause, parcel, site, beneath));
    setInThrowable(
        copy,
        "suppressedExceptions",
        Boolean.FALSE.equals(parts.get(MAY_SUPPRESS)) ? null : Collections.emptyList());
    List<StackTraceElement> trace = new ArrayList<>();
    for (Object frame : partsOf(parts.get(FRAMES))) {
      List<@Nullable Object> at = partsOf(frame);
      int line = (Integer) requireNonNull(at.get(3));
      trace.add(
          new StackTraceElement((String) at.get(0), (String) at.get(1), (String) at.get(2), line));
    }
    trace.addAll(trace.isEmpty() ? List.of() : beneath); // Some exceptions keep no trace.
    setInThrowable(copy, "stackTrace", trace.toArray(StackTraceElement[]::new));
    return copy;
  }

  private static Class<?> classOf(List<@Nullable Object> parts, Class<?> declarer) {
    String name = String.valueOf(parts.get(CLASS));
    Class<?> type = classNamed(name, declarer);
    if (type == null) {
      throw new UnshareableException(
          "It threw %s: %s. This node has no such exception in the agent's packages."
              .formatted(name, parts.get(MESSAGE)));
    }
    return type;
  }

  private static @Nullable Class<?> classNamed(String name, Class<?> declarer) {
    try {
      return isJdk(name) || Installation.get().packages().contain(name.replace('.', '/'))
          ? Class.forName(name, false, declarer.getClassLoader()).asSubclass(Throwable.class)
          : null;
    } catch (ClassNotFoundException | ClassCastException e) {
      return null;
    }
  }

  /** A NullPointerException's fields only cache its message. */
  private static List<Field> fieldsOf(Class<?> type) {
    List<Field> fields = new ArrayList<>();
    for (Class<?> each = type; each != Throwable.class; each = each.getSuperclass()) {
      int left = Modifier.STATIC | (each == NullPointerException.class ? Modifier.TRANSIENT : 0);
      for (Field field : each.getDeclaredFields()) {
        if ((field.getModifiers() & left) == 0 && !ReflectiveAccess.isHandleField(field)) {
          fields.add(field);
        }
      }
    }
    return fields;
  }

  private static @Nullable Object valueOf(Field field, Throwable thrown) throws Parcel.CannotSend {
    try {
      if (field.trySetAccessible()) {
        return field.get(thrown);
      }
      throw cannotSend(thrown, "has a field that the JDK hides");
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("Cannot read " + field, e);
    }
  }

  private static void setInThrowable(Throwable copy, String field, @Nullable Object value) {
    try {
      JdkInternals.set(copy, Throwable.class.getDeclaredField(field), value);
    } catch (NoSuchFieldException e) {
      throw new LinkageError("Java " + Runtime.version() + " has no Throwable." + field, e);
    }
  }

  private static boolean isJdk(String className) {
    return className.startsWith("java.");
  }

  private static Parcel.CannotSend cannotSend(Throwable thrown, String why) {
    return new Parcel.CannotSend("a " + thrown.getClass().getName() + ", which " + why);
  }

  private static Composite row(@Nullable Object... parts) {
    return new Composite(0, parts);
  }

  private static List<@Nullable Object> partsOf(@Nullable Object row) {
    return ((Composite) requireNonNull(row)).parts();
  }
}
