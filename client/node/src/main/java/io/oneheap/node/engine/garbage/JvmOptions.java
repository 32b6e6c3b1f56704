package io.oneheap.node.engine.garbage;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import javax.management.JMException;
import javax.management.MBeanServer;
import javax.management.ObjectName;

/** Reads HotSpot's options for its collector. It needs the module {@code jdk.management}. */
final class JvmOptions {
  private JvmOptions() {}

  /** Returns whether a run on request may stop the program, as on all but ZGC and Shenandoah. */
  static boolean collectorPauses() {
    return isOn("UseSerialGC") || isOn("UseParallelGC") || isOn("UseG1GC");
  }

  /** Returns what {@code jcmd PID GC.run} does, which no option turns off. */
  static Runnable diagnosticCollection() {
    MBeanServer beans = ManagementFactory.getPlatformMBeanServer(); // The first call is slow.
    return () -> {
      try {
        beans.invoke(
            new ObjectName("com.sun.management:type=DiagnosticCommand"), "gcRun", null, null);
      } catch (JMException e) {
        throw new IllegalStateException("The JVM would not run its collector.", e);
      }
    };
  }

  static boolean isOn(String option) {
    return Boolean.parseBoolean(jvm().getVMOption(option).getValue());
  }

  static HotSpotDiagnosticMXBean jvm() {
    return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  }
}
