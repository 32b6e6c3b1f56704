package io.oneheap.agent;

import io.oneheap.HeapSetupException;
import io.oneheap.runtime.Installation;
import io.oneheap.runtime.Packages;
import java.lang.instrument.Instrumentation;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The entry point of {@code -javaagent:oneheap-agent.jar=packages=com.a,com.b}. */
public final class Agent {
  private static final String ACCESS_PACKAGE = "jdk.internal.access";

  /** The JVM runs its ten slots in order. The application's hooks are slot 1, and have ended. */
  private static final int LAST_SHUTDOWN_SLOT = 9;

  private Agent() {}

  public static void premain(@Nullable String options, Instrumentation instrumentation) {
    Installation installation;
    try {
      installation = Installation.install(Packages.fromAgentOptions(options));
    } catch (HeapSetupException e) {
      // An exception from here would bury the message under the JVM's own crash report.
      System.err.println(e.getMessage());
      System.exit(1);
      return;
    }
    runAfterShutdownHooks(instrumentation, installation::leave);
    instrumentation.addTransformer(new Transformer(installation, instrumentation));
  }

  /** Ordinary hooks run all at once, so the node would leave while the others still use it. */
  private static void runAfterShutdownHooks(Instrumentation instrumentation, Runnable hook) {
    Map<String, Set<Module>> exports = Map.of(ACCESS_PACKAGE, Set.of(Agent.class.getModule()));
    instrumentation.redefineModule(
        Object.class.getModule(), Set.of(), exports, Map.of(), Set.of(), Map.of());
    try {
      Object access =
          Class.forName(ACCESS_PACKAGE + ".SharedSecrets")
              .getMethod("getJavaLangAccess")
              .invoke(null);
      Class.forName(ACCESS_PACKAGE + ".JavaLangAccess")
          .getMethod("registerShutdownHook", int.class, boolean.class, Runnable.class)
          .invoke(access, LAST_SHUTDOWN_SLOT, false, hook);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("OneHeap does not run on Java " + Runtime.version(), e);
    }
  }
}
