package io.oneheap.simulator.trace;

import org.jspecify.annotations.Nullable;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/**
 * Puts the servers' log into the trace of the simulation that the current thread runs. It also
 * reads it: a server that finds a node out of order disconnects it, the node comes back, and
 * nothing else would show that the two disagree about the protocol.
 */
public final class ServerLog implements SLF4JServiceProvider {
  private static final ThreadLocal<@Nullable Trace> TRACE = new ThreadLocal<>();

  public static void sendTo(Trace trace) {
    TRACE.set(trace);
  }

  @Override
  public ILoggerFactory getLoggerFactory() {
    return name -> new Tap();
  }

  @Override
  public IMarkerFactory getMarkerFactory() {
    return new BasicMarkerFactory();
  }

  @Override
  public MDCAdapter getMDCAdapter() {
    return new NOPMDCAdapter();
  }

  @Override
  public String getRequestedApiVersion() {
    return "2.0";
  }

  @Override
  public void initialize() {}

  private static final class Tap extends LegacyAbstractLogger {
    private static final long serialVersionUID = 1;

    @Override
    protected void handleNormalizedLoggingCall(
        Level level, Marker marker, String pattern, Object[] arguments, Throwable thrown) {
      Trace trace = TRACE.get();
      if (trace != null) {
        String line = MessageFormatter.basicArrayFormat(pattern, arguments);
        trace.note("", "server logs", line);
        trace.serverLog.accept(line);
        if (line.startsWith("Serving view")) {
          trace.add("views served", 1);
        } else if (line.startsWith("Loaded a snapshot")) {
          trace.add("snapshots loaded", 1);
        } else if (line.startsWith("Every node has checked in") && (Long) arguments[0] > 0) {
          trace.add("grants ahead of the last check-in", (Long) arguments[0]);
        }
        Promise.NO_FAILURE_WITHOUT_CAUSE.check(
            !line.startsWith("Disconnected") && !line.contains("claimed a lock"), "%s", line);
      }
    }

    @Override
    protected @Nullable String getFullyQualifiedCallerName() {
      return null;
    }

    @Override
    public boolean isTraceEnabled() {
      return false;
    }

    @Override
    public boolean isDebugEnabled() {
      return false;
    }

    @Override
    public boolean isInfoEnabled() {
      return true;
    }

    @Override
    public boolean isWarnEnabled() {
      return true;
    }

    @Override
    public boolean isErrorEnabled() {
      return true;
    }
  }
}
