package io.oneheap.agent.shipping;

import java.util.HashSet;
import java.util.Set;

/**
 * The code outside the named packages that gives the same result on any node and thread. A class is
 * here only if its methods read no setting beyond those in the code's digest, do no I/O, draw no
 * random choice, start no task and never wait. Methods go by the class that declares them.
 */
final class AllowList {
  /**
   * Each line is a package and those of its classes that are allowed, apart from {@link #DENIED}.
   */
  private static final Set<String> CLASSES =
      expand(
          """
          java/lang/ Object String StringBuilder StringBuffer AbstractStringBuilder Appendable
          java/lang/ CharSequence Math StrictMath Integer Long Short Byte Character Boolean Double
          java/lang/ Float Number Void Enum Record Comparable Iterable Runnable AutoCloseable
          java/math/ BigDecimal BigInteger MathContext RoundingMode
          java/time/ Duration Period Instant LocalDate LocalTime LocalDateTime OffsetTime
          java/time/ OffsetDateTime ZonedDateTime Year YearMonth MonthDay Month DayOfWeek ZoneId
          java/time/ ZoneOffset
          java/time/chrono/ ChronoLocalDate ChronoLocalDateTime ChronoZonedDateTime
          java/time/temporal/ ChronoUnit ChronoField Temporal TemporalAccessor TemporalAdjusters
          java/time/temporal/ TemporalAmount TemporalUnit
          java/util/ Objects Arrays Collections Optional OptionalInt OptionalLong OptionalDouble
          java/util/ Collection AbstractCollection SequencedCollection List AbstractList ArrayList
          java/util/ AbstractSequentialList LinkedList Queue AbstractQueue Deque ArrayDeque
          java/util/ PriorityQueue BitSet Map Map$Entry AbstractMap AbstractMap$SimpleEntry
          java/util/ AbstractMap$SimpleImmutableEntry HashMap LinkedHashMap TreeMap EnumMap
          java/util/ SortedMap NavigableMap SequencedMap Set AbstractSet HashSet LinkedHashSet
          java/util/ TreeSet EnumSet SortedSet NavigableSet SequencedSet Iterator ListIterator
          java/util/ PrimitiveIterator$OfInt PrimitiveIterator$OfLong PrimitiveIterator$OfDouble
          java/util/ Enumeration Comparator StringJoiner UUID Currency Locale IntSummaryStatistics
          java/util/ LongSummaryStatistics DoubleSummaryStatistics
          java/util/stream/ BaseStream Stream IntStream LongStream DoubleStream Collectors
          java/util/concurrent/ TimeUnit Callable ConcurrentMap CopyOnWriteArrayList
          java/util/concurrent/ ConcurrentHashMap ConcurrentHashMap$CollectionView
          java/util/concurrent/ ConcurrentHashMap$KeySetView ConcurrentLinkedQueue
          java/util/concurrent/ ConcurrentLinkedDeque
          java/util/concurrent/atomic/ AtomicInteger AtomicLong AtomicBoolean AtomicReference
          java/util/concurrent/atomic/ LongAdder
          kotlin/ Unit
          kotlin/jvm/internal/ Intrinsics InlineMarker Ref$IntRef Ref$LongRef Ref$BooleanRef
          kotlin/jvm/internal/ Ref$DoubleRef Ref$ObjectRef
          """);

  /** Single methods of other classes, with all their overloads. */
  private static final Set<String> METHODS =
      expand(
          """
          java/lang/System. arraycopy lineSeparator
          java/lang/Class. getName getSimpleName isInstance isAssignableFrom cast
          java/util/concurrent/locks/Lock. lock unlock
          java/util/concurrent/locks/ReentrantLock. <init> lock unlock
          java/util/concurrent/locks/ReadWriteLock. readLock writeLock
          java/util/concurrent/locks/ReentrantReadWriteLock. <init> readLock writeLock
          java/util/concurrent/locks/ReentrantReadWriteLock$ReadLock. lock unlock
          java/util/concurrent/locks/ReentrantReadWriteLock$WriteLock. lock unlock
          java/util/concurrent/locks/Condition. signal signalAll
          """);

  /** These are allowed on the heap's executors and their futures, and on the system's clocks. */
  private static final Set<String> ON_SERVICES =
      expand(
          """
          java/util/concurrent/ScheduledExecutorService. schedule scheduleAtFixedRate
          java/util/concurrent/ScheduledExecutorService. scheduleWithFixedDelay
          java/util/concurrent/ExecutorService. submit
          java/util/concurrent/Executor. execute
          java/util/concurrent/Future. cancel
          java/time/Clock. instant millis getZone
          java/time/InstantSource. instant millis
          """);

  private static final Set<String> DENIED =
      expand(
          """
          java/lang/Object. wait finalize
          java/lang/String. intern
          java/lang/Math. random
          java/lang/StrictMath. random
          java/lang/Integer. getInteger
          java/lang/Long. getLong
          java/lang/Boolean. getBoolean
          java/util/Objects. toIdentityString
          java/util/Collections. shuffle
          java/util/Locale. setDefault
          java/util/concurrent/TimeUnit. sleep timedWait timedJoin
          kotlin/jvm/internal/Intrinsics. stringPlus checkHasClass
          """);

  private AllowList() {}

  static boolean allowsCall(String declarer, String name, String descriptor) {
    String method = declarer + "." + name;
    boolean mayFork =
        name.startsWith("parallel")
            // The bulk operations, whose first parameter is a threshold for going parallel.
            || (declarer.endsWith("/ConcurrentHashMap") && descriptor.startsWith("(J"));
    return METHODS.contains(method)
        || (allowsClass(declarer) && !DENIED.contains(method) && !mayFork);
  }

  static boolean allowsOnService(String declarer, String name) {
    return ON_SERVICES.contains(declarer + "." + name);
  }

  /** Does {@link #allowsCall} for a method of one of the JDK's exceptions. */
  static boolean allowsCallOnException(String name) {
    return !name.endsWith("StackTrace"); // The stack of a twin is not its caller's.
  }

  /** The final static fields of such a class are the same everywhere. */
  static boolean allowsClass(String name) {
    return CLASSES.contains(name) || name.startsWith("java/util/function/");
  }

  private static Set<String> expand(String lines) {
    Set<String> names = new HashSet<>();
    for (String line : lines.lines().toList()) {
      String[] words = line.split(" ", -1);
      for (int i = 1; i < words.length; i++) {
        names.add(words[0] + words[i]);
      }
    }
    return names;
  }
}
