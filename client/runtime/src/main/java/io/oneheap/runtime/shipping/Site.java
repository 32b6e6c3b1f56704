package io.oneheap.runtime.shipping;

import io.oneheap.node.host.StackRoom;
import io.oneheap.node.section.CallSite;
import io.oneheap.protocol.OutOfLine;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.Packages;
import io.oneheap.runtime.monitors.HotLockAdvice;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A section that has a twin, and what this node has learnt from offering it. Nothing but a twin can
 * be invoked from the wire. Not for programs.
 */
@OutOfLine
public final class Site {
  private static final String PREFIX = "oneheap$";
  private static final MethodType TWIN = MethodType.methodType(Locals.class, Locals.class);

  /** A section first speculates after this many calls on locks that other nodes use too. */
  private static final int CALLS_BEFORE_SPECULATING = 64;

  private static final Map<String, Site> BY_NAME = new ConcurrentHashMap<>();
  private static final ClassValue<Map<String, Site>> BY_TWIN =
      new ClassValue<>() {
        @Override
        protected Map<String, Site> computeValue(Class<?> type) {
          return new ConcurrentHashMap<>();
        }
      };

  /** How a section is written. */
  public enum Form {
    BLOCK,
    METHOD,
    /** From {@code lock()} to {@code unlock()}. */
    EXPLICIT,
    /** A marked method. It has no guards, so any version of it may run. */
    DELEGATED,
    /** See {@link Operations}. */
    OPERATION,
    /** See {@link AtomicBodies}. */
    BODY;

    /** Takes the method's name and descriptor, and the section's place in it. */
    public String twinName(String method, String descriptor, int number) {
      return prefix() + method + "$" + Integer.toHexString(descriptor.hashCode() + number);
    }

    /** Tells whether the twin only calls the method, where another has a copy of the code. */
    boolean isWholeMethod() {
      return this != BLOCK && this != EXPLICIT;
    }

    private String prefix() {
      return PREFIX + name().toLowerCase(Locale.ROOT) + "$";
    }
  }

  /** What stands for it on the wire. */
  final String name;

  final Class<?> owner;
  final String twinName;
  final Form form;

  /** Whether it is in one of OneHeap's stored classes, so that its inputs vary by release. */
  final boolean isOneHeaps;

  /** The name of the method that the section is in, without its class. */
  final String method;

  /** The final fields that the section has been found to read. */
  final CopyOnWriteArrayList<FinalField> constants = new CopyOnWriteArrayList<>();

  /** The fields whose loggers, streams and meters it has been found to call. */
  final CopyOnWriteArrayList<OutletField> outlets = new CopyOnWriteArrayList<>();

  /** The names of the classes whose unshared instances it has been given, and has stored. */
  final Set<String> storedClasses = ConcurrentHashMap.newKeySet();

  /** The labels of the fields of unshared inputs that it has been found to read. */
  final Set<String> fields = ConcurrentHashMap.newKeySet();

  /** The classes of its inputs that could not be copied whole. */
  final Set<Class<?>> partialClasses = ConcurrentHashMap.newKeySet();

  final CallSite callSite = new CallSite();
  final Backoff offers = new Backoff(0);
  final Backoff speculations = new Backoff(CALLS_BEFORE_SPECULATING);

  private final String description;
  private final MethodHandle twin;

  /** The class of the body of {@code atomically}, if the section is one and is this node's. */
  private final @Nullable Class<?> body;

  Site(Class<?> owner, String twinName) {
    this(owner, twinName, null);
  }

  private Site(Class<?> owner, String twinName, @Nullable Class<?> body) {
    this.owner = owner;
    this.twinName = twinName;
    this.body = body;
    this.isOneHeaps = Packages.isOwnStored(body != null ? body.getNestHost() : owner);
    if (owner == Operations.class || owner == AtomicBodies.class) {
      this.form = owner == Operations.class ? Form.OPERATION : Form.BODY;
      this.name = body == null ? twinName : nameOfBody(body);
      this.method = twinName;
    } else {
      this.form = formOf(twinName);
      this.name = owner.getName() + "." + twinName;
      this.method = twinName.substring(form.prefix().length(), twinName.lastIndexOf('$'));
    }
    this.description = body != null ? name : owner.getName() + "." + method;
    try {
      this.twin =
          MethodHandles.privateLookupIn(owner, MethodHandles.lookup())
              .findStatic(owner, twinName, TWIN);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("This node has no " + name, e);
    }
  }

  static Site ofBody(Class<?> body) {
    return new Site(AtomicBodies.class, AtomicBodies.TWIN, body);
  }

  private static String nameOfBody(Class<?> body) {
    BodyLambda lambda = BodyLambda.of(body);
    return AtomicBodies.PREFIX + (lambda != null ? lambda.name : body.getName());
  }

  private static Form formOf(String twinName) {
    return Arrays.stream(Form.values())
        .filter(each -> twinName.startsWith(each.prefix()))
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException(twinName + " is not a twin"));
  }

  static Site of(Class<?> owner, String twinName) {
    Map<String, Site> sites = BY_TWIN.get(owner);
    Site site = sites.get(twinName);
    if (site != null) {
      return site;
    }
    StackRoom.forWeaving(); // An overflow while linking would come out as an InternalError.
    return sites.computeIfAbsent(twinName, any -> new Site(owner, twinName));
  }

  /** Returns the site that another node has named. It throws if this node lacks it. */
  static Site named(String name) {
    Site site = BY_NAME.get(name);
    if (site == null) {
      int dot = name.lastIndexOf('.');
      if (name.equals(Operations.TWIN)) {
        site = of(Operations.class, name);
      } else if (name.startsWith(AtomicBodies.PREFIX)) {
        site = of(AtomicBodies.class, AtomicBodies.TWIN);
      } else {
        site = of(Installation.get().loadNamed(name.substring(0, dot)), name.substring(dot + 1));
      }
      BY_NAME.put(name, site);
    }
    return site;
  }

  /** Runs the twin. The thread must hold its lock. */
  Locals invoke(List<@Nullable Object> inputs) throws Throwable {
    return (Locals) twin.invokeExact(new Locals(inputs));
  }

  /** Returns the method as errors name it. */
  String describe() {
    return description;
  }

  /** Tells whether the section has been found to call a logger or a stream. */
  boolean mayPrint() {
    return !outlets.isEmpty() && outlets.stream().anyMatch(outlet -> outlet.type.prints());
  }

  /** Counts what this node has learnt of the section's needs. */
  int lessons() {
    return constants.size() + outlets.size() + storedClasses.size() + fields.size();
  }

  /** Notes an offer that was in vain. */
  void failed(String why, int round) {
    HotLockAdvice.sentBack(why, body);
    offers.failed(round);
    partialClasses.clear(); // Other instances may be whole.
  }
}
