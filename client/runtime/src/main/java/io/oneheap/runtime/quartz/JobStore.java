package io.oneheap.runtime.quartz;

import static java.util.Objects.requireNonNull;

import io.oneheap.runtime.fields.ReflectiveAccess;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Collection;
import java.util.Date;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A {@code RAMJobStore}, by reflection, since Quartz is not on the agent's class path. */
record JobStore(Class<?> type, Object instance) {
  /** Two of the pauses between a node's looks. */
  private static final long SOON_MILLIS = 2000;

  Object lock() {
    return requireNonNull(field("lock"));
  }

  Collection<?> triggerKeys() {
    return ((Map<?, ?>) requireNonNull(field("triggersByKey"))).keySet();
  }

  Collection<?> blockedJobs() {
    return (Collection<?>) requireNonNull(field("blockedJobs"));
  }

  static boolean isTriggers(Object key) {
    return key.getClass().getName().equals("org.quartz.TriggerKey");
  }

  /** Undoes the acquiring of a trigger, or the blocking of a job, if that still stands. */
  void free(Object key) {
    if (isTriggers(key)) {
      Object trigger = call(instance, "retrieveTrigger", key);
      if (trigger != null) {
        call(instance, "releaseAcquiredTrigger", trigger);
      }
    } else if (blockedJobs().remove(key)) {
      Object job = call(instance, "retrieveJob", key);
      if (job != null) {
        call(
            instance,
            "triggeredJobComplete",
            create("org.quartz.impl.triggers.SimpleTriggerImpl"),
            job,
            null);
      }
    }
  }

  /** Makes an acquired trigger wait for its job, which is running. */
  void block(Object triggerKey) {
    if (String.valueOf(call(instance, "getTriggerState", triggerKey)).equals("NORMAL")) {
      call(instance, "pauseTrigger", triggerKey);
      call(instance, "resumeTrigger", triggerKey);
    }
  }

  /** Quartz signals only the scheduler that made a change, so the others would sleep through it. */
  @SuppressWarnings("JavaUtilDate")
  void wakeSchedulerIfDue() {
    Collection<?> waiting = (Collection<?>) requireNonNull(field("timeTriggers"));
    waiting.stream()
        .findFirst()
        .map(first -> (Date) call(get(first, "getTrigger"), "getNextFireTime"))
        .map(Date::getTime)
        .filter(due -> due < System.currentTimeMillis() + SOON_MILLIS)
        .ifPresent(this::wakeScheduler);
  }

  private void wakeScheduler(long dueMillis) {
    Object signaler = field("signaler");
    if (signaler != null) {
      call(signaler, "signalSchedulingChange", dueMillis);
    }
  }

  /** Returns a job that the store lacks. To complete it changes only the trigger. */
  Object unknownJob() {
    Object job = create("org.quartz.impl.JobDetailImpl");
    call(job, "setName", UUID.randomUUID().toString());
    return job;
  }

  private Object create(String className) {
    try {
      return Class.forName(className, true, type.getClassLoader()).getConstructor().newInstance();
    } catch (ReflectiveOperationException e) {
      throw unknownVersion(e);
    }
  }

  private @Nullable Object field(String name) {
    try {
      Field field = type.getDeclaredField(name);
      field.setAccessible(true);
      return ReflectiveAccess.got(field, instance, field.get(instance));
    } catch (ReflectiveOperationException e) {
      throw unknownVersion(e);
    }
  }

  static Object get(Object target, String getter) {
    return requireNonNull(call(target, getter));
  }

  private static @Nullable Object call(Object target, String name, @Nullable Object... arguments) {
    try {
      Method method =
          Arrays.stream(target.getClass().getMethods())
              .filter(it -> it.getName().equals(name) && it.getParameterCount() == arguments.length)
              .findAny()
              .orElseThrow(() -> new NoSuchMethodException(name));
      method.setAccessible(true);
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause() instanceof RuntimeException thrown
          ? thrown
          : new IllegalStateException(e.getCause());
    } catch (ReflectiveOperationException e) {
      throw unknownVersion(e);
    }
  }

  private static IllegalStateException unknownVersion(ReflectiveOperationException cause) {
    return new IllegalStateException(
        "OneHeap cannot share the RAMJobStore of this version of Quartz. Use its JDBC store.",
        cause);
  }
}
