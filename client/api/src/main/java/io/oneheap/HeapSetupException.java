package io.oneheap;

/** The agent is missing, a setting is wrong, or no server of the right heap answers. */
public final class HeapSetupException extends HeapException {
  private static final long serialVersionUID = 1;

  public HeapSetupException(String message) {
    super(message);
  }

  /** For a JVM that was started without the agent. */
  public static HeapSetupException missingAgent() {
    return new HeapSetupException(
        "The OneHeap agent is not loaded. Start the JVM with"
            + " -javaagent:<agent jar>=packages=<your packages>; `oneheap agent-path` prints the"
            + " jar.");
  }
}
