package io.oneheap.settings;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.VMOption;
import io.oneheap.protocol.Units;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Sizes a server's JVM for its capacity, and tells a running server what its JVM has room for. */
public final class ServerJvm {
  private static final long MIB = 1 << 20;
  private static final long LEAST_DIRECT_BYTES = 1024 * MIB;

  /**
   * With this, a saturated active is collected about twice a second. A pause moves whatever the
   * tables have grown by since the last, so rarer ones would be longer.
   */
  private static final long LARGEST_YOUNG_BYTES = 256 * MIB;

  private static final long SMALLEST_YOUNG_BYTES = 64 * MIB;

  /** An id's table entry at its emptiest, with its share of the tables of copies and of marks. */
  private static final int JAVA_BYTES_PER_OBJECT = 64;

  /** For batches on their way, the log's cache and grants. */
  private static final long RESERVED_JAVA_BYTES = 512 * MIB;

  /** What a busy server needs beside one batch, however small its heap is. */
  private static final long FIXED_JAVA_BYTES = 48 * MIB;

  /** As a frame, as a record, as the log's blocks, and as it is applied. */
  private static final int COPIES_OF_A_BATCH = 4;

  /** The Java heap has room for as many objects of this size as the capacity has. */
  private static final int SMALL_OBJECT_BYTES = 128;

  /** Options that size the heap, or that name a file of options, which may. */
  private static final String HEAP_OPTIONS =
      "-Xm[xsn].*|-XX:(\\w+RAM\\w*|\\w+HeapSize|\\w*NewSize|NewRatio|VMOptionsFile)=.*|@.*";

  /** Options that choose a collector, or that name a file of options, which may. */
  private static final String COLLECTOR_OPTIONS =
      "-XX:[+]Use(Serial|Parallel|G1|Z|Shenandoah|Epsilon)GC|-XX:VMOptionsFile=.*|@.*";

  /** In a heap under this size, one batch can take more than a sixteenth. */
  private static final long SMALL_HEAP_BYTES = 1024 * MIB;

  private ServerJvm() {}

  /**
   * Returns the options for a server on this machine.
   *
   * @param given options that it will have too. The result leaves alone what these set, and what
   *     the environment's {@code JDK_JAVA_OPTIONS} do.
   * @param stripesHere how many stripes have a server on this machine, and so share its memory
   */
  public static List<String> options(
      int stripesHere, Optional<Long> capacityBytes, List<String> given) {
    long machineBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    List<String> all = new ArrayList<>(); // In the order in which the JVM reads them.
    all.addAll(variable("JAVA_TOOL_OPTIONS"));
    all.addAll(variable("JDK_JAVA_OPTIONS"));
    all.addAll(given);
    all.addAll(variable("_JAVA_OPTIONS"));
    return options(capacityBytes, all, machineBytes / stripesHere);
  }

  static List<String> options(Optional<Long> capacityBytes, List<String> given, long machineBytes) {
    List<String> options = new ArrayList<>();
    // A server's time goes mostly to cache misses, which huge pages make cheaper.
    options.add("-XX:+UseTransparentHugePages");
    // What outlives one collection is in a table for good, so copying it again is wasted.
    options.add("-XX:MaxTenuringThreshold=1");
    // Less inlining saves two fifths of the compiler's work, and the code is as fast.
    options.add("-XX:FreqInlineSize=180");
    options.add("-XX:InlineSmallCode=1200");
    // The JVM writes its own log with all threads stopped, and so would stall on a full pipe.
    options.add("-Xlog:async");
    boolean sizesHeap = given.stream().noneMatch(option -> option.matches(HEAP_OPTIONS));
    if (sizesHeap) {
      options.addAll(heap(capacityBytes, machineBytes));
    }
    if (heapBytes(sizesHeap ? options : given) < SMALL_HEAP_BYTES
        && given.stream().noneMatch(option -> option.matches(COLLECTOR_OPTIONS))) {
      // G1 does not move large arrays, so a few batches can leave no gap that fits the next.
      options.add("-XX:+UseSerialGC");
    }
    if (capacityBytes.isPresent()) {
      long directBytes = Math.max(2 * capacityBytes.get(), LEAST_DIRECT_BYTES);
      options.add("-XX:MaxDirectMemorySize=" + directBytes);
    } else if (sizesHeap) {
      options.add("-XX:MaxDirectMemorySize=" + machineBytes / 4);
    }
    options.removeIf(option -> given.stream().anyMatch(own -> name(own).equals(name(option))));
    return options;
  }

  /** The old generation only grows as it is needed, so its limit can be generous. */
  private static List<String> heap(Optional<Long> capacityBytes, long machineBytes) {
    long needed =
        capacityBytes
            .map(bytes -> RESERVED_JAVA_BYTES + bytes / SMALL_OBJECT_BYTES * JAVA_BYTES_PER_OBJECT)
            .orElse(0L);
    long old = Math.max(machineBytes / 4, Math.min(needed, machineBytes / 2));
    long young = Math.min(capacityBytes.orElse(machineBytes / 8) / 4, machineBytes / 16);
    young = Math.min(young, LARGEST_YOUNG_BYTES);
    if (young < SMALLEST_YOUNG_BYTES) {
      return List.of("-Xmx" + old / MIB + "m");
    }
    return List.of(
        "-Xmx" + (old + young) / MIB + "m",
        "-Xms" + 4 * young / MIB + "m",
        "-Xmn" + young / MIB + "m");
  }

  /** With no -Xmx, the environment's options have sized this JVM as they will the server. */
  private static long heapBytes(List<String> options) {
    return options.stream()
        .map(option -> option.replace("-XX:MaxHeapSize=", "-Xmx"))
        .filter(option -> option.matches("-Xmx[1-9]\\d*[kmgtKMGT]?"))
        .map(option -> Units.parseBytes(option.substring("-Xmx".length()) + "b"))
        .reduce((earlier, later) -> later)
        .orElseGet(ServerJvm::ownHeapBytes);
  }

  private static List<String> variable(String name) {
    return List.of(System.getenv().getOrDefault(name, "").split("[\\s\"']+"));
  }

  private static String name(String option) {
    return option.replaceFirst("^-XX:[+-]?(\\w+).*", "$1");
  }

  /**
   * Returns the largest capacity that this JVM allows. The other half of its direct memory is for
   * the old versions that a snapshot keeps, and for the network's buffers.
   */
  public static long largestCapacityBytes() {
    long bytes = Long.parseLong(option("MaxDirectMemorySize").getValue());
    return (bytes == 0 ? Runtime.getRuntime().maxMemory() : bytes) / 2;
  }

  /** Returns the direct memory that the store may take. The last quarter is the network's. */
  public static long storeDirectBytes() {
    return largestCapacityBytes() / 2 * 3;
  }

  /** Returns how much of that quarter long frames may take as they arrive, and one frame more. */
  public static long arrivingBytes() {
    return largestCapacityBytes() / 8;
  }

  /** Returns how many objects this JVM's heap has room for, beside a fixed young generation. */
  public static long mostObjects() {
    return (oldBytes() - reservedBytes()) / JAVA_BYTES_PER_OBJECT;
  }

  /** Returns the size of the largest batch that this JVM's heap has room to take in. */
  public static long largestBatchBytes() {
    long freeBytes = Math.max(oldBytes() - FIXED_JAVA_BYTES, oldBytes() / 8);
    return Math.min(Math.max(reservedBytes(), oldBytes() / 4), freeBytes) / COPIES_OF_A_BATCH;
  }

  /** Returns how much of the log this JVM's heap can keep for mirrors that lag. */
  public static long logCacheBytes() {
    return reservedBytes() / 8;
  }

  private static long reservedBytes() {
    return Math.min(oldBytes() / 2, RESERVED_JAVA_BYTES);
  }

  private static long oldBytes() {
    VMOption young = option("NewSize");
    boolean isFixed = young.getOrigin() == VMOption.Origin.VM_CREATION;
    long youngBytes = isFixed ? Long.parseLong(young.getValue()) : 0;
    return ownHeapBytes() - youngBytes;
  }

  /** Unlike {@link Runtime#maxMemory}, this is the same for every collector. */
  private static long ownHeapBytes() {
    return Long.parseLong(option("MaxHeapSize").getValue());
  }

  private static VMOption option(String name) {
    return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class).getVMOption(name);
  }
}
