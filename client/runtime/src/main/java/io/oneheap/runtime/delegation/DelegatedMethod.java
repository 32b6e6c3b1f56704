package io.oneheap.runtime.delegation;

import io.oneheap.Delegated;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** A method that is marked {@link Delegated}. No other can be invoked from the wire. */
public final class DelegatedMethod {
  private static final System.Logger LOG = System.getLogger(Delegated.class.getName());

  private static final ClassValue<Map<Long, DelegatedMethod>> BY_ID =
      new ClassValue<>() {
        @Override
        protected Map<Long, DelegatedMethod> computeValue(Class<?> type) {
          Class<?> parent = type.getSuperclass();
          Map<Long, DelegatedMethod> all = new HashMap<>(parent == null ? Map.of() : get(parent));
          for (Method method : type.getDeclaredMethods()) {
            if (method.isAnnotationPresent(Delegated.class)
                && !method.isBridge()
                && (method.getModifiers() & (Modifier.STATIC | Modifier.ABSTRACT)) == 0) {
              DelegatedMethod delegated = new DelegatedMethod(method);
              all.put(delegated.id, delegated);
            }
          }
          return all;
        }
      };

  final long id;
  final String name;
  final Class<?> declarer;

  /**
   * Whether its last outcome here could not have been sent. Then calls stay where they are made.
   */
  volatile boolean staysHere;

  private final Class<?>[] parameters;
  private final Class<?>[] boxedParameters;
  private final MethodHandle body;
  private final AtomicBoolean warned = new AtomicBoolean();

  private DelegatedMethod(Method method) {
    declarer = method.getDeclaringClass();
    parameters = method.getParameterTypes();
    MethodType type = MethodType.methodType(method.getReturnType(), parameters);
    id = idOf(declarer.getName(), method.getName(), type.toMethodDescriptorString());
    name = declarer.getName() + "." + method.getName();
    boxedParameters = type.wrap().parameterArray();
    try {
      // Not virtual: the call may have come from an override, through super.
      body =
          MethodHandles.privateLookupIn(declarer, MethodHandles.lookup())
              .unreflectSpecial(method, declarer)
              .asFixedArity()
              .asType(MethodType.genericMethodType(1 + parameters.length))
              .asSpreader(Object[].class, parameters.length);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("Cannot reach " + name, e);
    }
  }

  /** Returns what stands for a method on the wire. A changed signature makes another method. */
  public static long idOf(String className, String name, String descriptor) {
    byte[] text = (className + "." + name + descriptor).getBytes(StandardCharsets.UTF_8);
    return UUID.nameUUIDFromBytes(text).getLeastSignificantBits();
  }

  static @Nullable DelegatedMethod find(Object target, long id) {
    return BY_ID.get(target.getClass()).get(id);
  }

  boolean accepts(@Nullable Object[] arguments) {
    boolean fit = arguments.length == parameters.length;
    for (int i = 0; fit && i < arguments.length; i++) {
      fit =
          arguments[i] == null
              ? !parameters[i].isPrimitive()
              : boxedParameters[i].isInstance(arguments[i]);
    }
    return fit;
  }

  /** Runs the body. The thread must hold the target's lock. */
  @Nullable Object invoke(Object target, @Nullable Object[] arguments) throws Throwable {
    return (Object) body.invokeExact(target, arguments);
  }

  void warnOnce(String what, Exception cause) {
    if (!warned.getAndSet(true)) {
      LOG.log(
          System.Logger.Level.WARNING,
          "{0} is @Delegated, but {1} cannot be sent: {2}. Such calls take the lock as plain"
              + " synchronized does.",
          name,
          what,
          cause.getMessage());
    }
  }
}
