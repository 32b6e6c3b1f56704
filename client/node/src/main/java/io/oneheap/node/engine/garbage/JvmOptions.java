package io.oneheap.node.engine.garbage;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import javax.management.JMException;
import javax.management.ObjectName;

/** Reads HotSpot's options for its collector. It needs the module {@code jdk.management}. */
final class JvmOptions {
  private JvmOptions() {}

  /**
   * Returns whether to {@link #collect}, since {@link System#gc} is turned off. That option is
   * meant to prevent pauses, so only a full store overrules it for a collector that would pause.
   */
  static boolean mustInsist(boolean isStoreFull) {
    boolean pauses = isOn("UseSerialGC") || isOn("UseParallelGC") || isOn("UseG1GC");
    return isOn("DisableExplicitGC") && (isStoreFull || !pauses);
  }

  /** Does what {@code jcmd PID GC.run} does, which no option turns off. */
  static void collect() {
    try {
      ManagementFactory.getPlatformMBeanServer()
          .invoke(new ObjectName("com.sun.management:type=DiagnosticCommand"), "gcRun", null, null);
    } catch (JMException e) {
      throw new IllegalStateException("The JVM would not run its collector.", e);
    }
  }

  static boolean isOn(String option) {
    return Boolean.parseBoolean(jvm().getVMOption(option).getValue());
  }

  static HotSpotDiagnosticMXBean jvm() {
    return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  }
}
