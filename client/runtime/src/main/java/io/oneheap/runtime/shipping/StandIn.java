package io.oneheap.runtime.shipping;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.OutputStream;
import java.io.PrintStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/**
 * Takes an outlet's place for one statement of a section, and records the calls. The agent has
 * proved that the statement does nothing else with it.
 */
final class StandIn {
  /** The level that a method's name has, as {@code isInfoEnabled} and {@code atInfo} do. */
  private static final Map<String, String> LEVEL_BY_METHOD = new ConcurrentHashMap<>();

  private final Body body;
  private final OutletField field;
  private final Object outlet;
  private final long levels;

  /** Takes the outlet as {@link RecordedCalls} knows it, and its levels that are on. */
  StandIn(Body body, OutletField field, Object outlet, long levels) {
    this.body = body;
    this.field = field;
    this.outlet = outlet;
    this.levels = levels;
  }

  /** Takes the class and the method that the statement is in. */
  Object create(String source) {
    return switch (field.type) {
      case STREAM -> new PrintStream(new Text(), false, UTF_8);
      case JDK_LOGGER -> new JdkLogger(source);
      default -> proxy(field.javaType(), (proxy, method, arguments) -> take(method, arguments));
    };
  }

  private static Object proxy(Class<?> type, InvocationHandler handler) {
    return Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler);
  }

  private @Nullable Object take(Method method, @Nullable Object[] arguments) {
    boolean isOn = field.type.levels().isEmpty() || isOn(levelOf(method, arguments));
    Class<?> result = method.getReturnType();
    if (result == boolean.class && method.getName().startsWith("is")) {
      render(method, arguments); // It traps on a marker, which the levels do not cover.
      return isOn;
    }
    List<OutletCall> chain = new ArrayList<>(1);
    if (isOn) {
      chain.add(render(method, arguments));
    }
    if (result == void.class) {
      body.record(field, outlet, chain);
      return null;
    }
    return proxy(result, (event, next, values) -> takeFluent(chain, event, next, values));
  }

  /** The chain is empty if its level is off. */
  private @Nullable Object takeFluent(
      List<OutletCall> chain, Object event, Method method, @Nullable Object[] arguments) {
    if (!chain.isEmpty()) {
      chain.add(render(method, arguments));
    }
    if (method.getReturnType() != void.class) {
      return event;
    }
    body.record(field, outlet, chain);
    return null;
  }

  private static String levelOf(Method method, @Nullable Object[] arguments) {
    return method.getParameterCount() > 0 && OutletArguments.isLevel(method.getParameterTypes()[0])
        ? String.valueOf(arguments[0])
        : LEVEL_BY_METHOD.computeIfAbsent(
            method.getName(),
            name -> name.replaceAll("^(is|at)|Enabled$", "").toUpperCase(Locale.ROOT));
  }

  private boolean isOn(String level) {
    int index = field.type.levels().indexOf(level);
    if (index < 0) {
      throw body.trap("logs at the level " + level);
    }
    return (levels & (1L << index)) != 0;
  }

  private OutletCall render(Method method, @Nullable Object... arguments) {
    Class<?>[] types = method.getParameterTypes();
    List<@Nullable Object> rendered = new ArrayList<>(types.length);
    for (int i = 0; i < types.length; i++) {
      rendered.add(OutletArguments.render(types[i], arguments[i], field.type, body));
    }
    return new OutletCall(method, rendered);
  }

  /** Gets what a stream has printed, always in whole characters. */
  private final class Text extends OutputStream {
    private static final Method PRINT =
        OutletCall.methodOf(PrintStream.class, "print", String.class);
    private static final Method PRINTLN =
        OutletCall.methodOf(PrintStream.class, "println", String.class);
    private static final Method FLUSH = OutletCall.methodOf(PrintStream.class, "flush");

    /** A format comes in pieces, which no other thread's output may come between. */
    private String text = "";

    private List<OutletCall> call = List.of();

    @Override
    public void write(int oneByte) {
      throw body.trap("writes bytes to " + field.name);
    }

    @Override
    public void write(byte[] bytes, int start, int length) {
      text = (body.recorded.takeBack(call) ? text : "") + new String(bytes, start, length, UTF_8);
      String end = System.lineSeparator();
      call =
          List.of(
              text.endsWith(end)
                  ? render(PRINTLN, text.substring(0, text.length() - end.length()))
                  : render(PRINT, text));
      body.record(field, outlet, call);
    }

    @Override
    public void flush() {
      body.record(field, outlet, List.of(render(FLUSH)));
    }
  }

  /** Every method that a section may call on it ends in one of these two. */
  private final class JdkLogger extends Logger {
    private static final Method WITH_PARAMETERS = endingIn(Object[].class);
    private static final Method WITH_THROWN = endingIn(Throwable.class);

    private final String source;

    JdkLogger(String source) {
      super(null, null);
      this.source = source;
    }

    private static Method endingIn(Class<?> last) {
      return OutletCall.methodOf(
          Logger.class, "logp", Level.class, String.class, String.class, String.class, last);
    }

    @Override
    public boolean isLoggable(Level level) {
      return isOn(level.getName());
    }

    @Override
    public void log(LogRecord line) {
      Object[] parameters = line.getParameters() == null ? new Object[0] : line.getParameters();
      int dot = source.lastIndexOf('.');
      OutletCall call =
          render(
              line.getThrown() == null ? WITH_PARAMETERS : WITH_THROWN,
              line.getLevel(),
              source.substring(0, dot),
              source.substring(dot + 1),
              line.getMessage(),
              line.getThrown() == null ? parameters : line.getThrown());
      body.record(field, outlet, List.of(call));
    }
  }
}
