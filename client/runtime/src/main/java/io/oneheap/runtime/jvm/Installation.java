package io.oneheap.runtime.jvm;

import io.oneheap.HeapSetupException;
import io.oneheap.UnshareableException;
import io.oneheap.runtime.spi.Catalog;
import io.oneheap.runtime.spi.Rewriter;
import java.lang.invoke.MethodHandles.Lookup;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** What the agent has set up in this JVM. Thread-safe. */
public final class Installation {
  private static volatile @Nullable Installation installed;

  private final Packages packages;
  private final Lookup insider;
  private final Rewriter rewriter;
  private final Supplier<List<Catalog>> catalogs;
  private final Set<ClassLoader> loaders =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));
  private final Map<String, Long> redefined = new ConcurrentHashMap<>();
  private final AtomicInteger codeChanges = new AtomicInteger();

  private Installation(
      Packages packages, Lookup insider, Rewriter rewriter, Supplier<List<Catalog>> catalogs) {
    this.packages = packages;
    this.insider = insider;
    this.rewriter = rewriter;
    this.catalogs = catalogs;
    loaders.add(Installation.class.getClassLoader());
  }

  /** Takes a lookup that can reach {@link JdkInternals the JDK's internals}. */
  public static Installation install(
      Packages packages, Lookup insider, Rewriter rewriter, Supplier<List<Catalog>> catalogs) {
    if (installed != null) {
      throw new HeapSetupException(
          "The OneHeap agent is loaded twice. Give -javaagent once, with all the packages.");
    }
    Installation installation = new Installation(packages, insider, rewriter, catalogs);
    installed = installation;
    return installation;
  }

  public static boolean exists() {
    return installed != null;
  }

  public static Installation get() {
    Installation installation = installed;
    if (installation == null) {
      throw HeapSetupException.missingAgent();
    }
    return installation;
  }

  public Packages packages() {
    return packages;
  }

  /** Notes a loader of woven classes, in which to look for those that other nodes name. */
  public void addLoader(ClassLoader loader) {
    if (loaders.add(loader)) {
      codeChanges.incrementAndGet();
    }
  }

  public List<ClassLoader> wovenLoaders() {
    return new ArrayList<>(loaders);
  }

  /** Notes a class of the named packages whose code may no longer be that of its file. */
  public void noteRedefined(String internalName, byte[] classFile) {
    CRC32 checksum = new CRC32();
    checksum.update(classFile);
    redefined.put(internalName, checksum.getValue());
    codeChanges.incrementAndGet();
  }

  /** Returns the CRC-32 of each one's code. */
  public Map<String, Long> redefinedClasses() {
    return Map.copyOf(redefined);
  }

  /** Counts the loaders and the redefinitions that have been noted. */
  public int codeChanges() {
    return codeChanges.get();
  }

  public Rewriter rewriter() {
    return rewriter;
  }

  /** Returns the families of kinds, in the order in which to ask them. */
  public List<Catalog> catalogs() {
    return catalogs.get();
  }

  Lookup insider() {
    return insider;
  }

  /** Reads the files afresh, since a container may have deployed more. */
  public Renames renames() {
    return new Renames(loaders());
  }

  /** Loads a class that the heap names. It is not initialised, so none of its code runs. */
  public Class<?> load(String heapName) {
    Class<?> found = findSole(heapName, renames().typesCalled(heapName));
    if (found == null) {
      UnshareableException missing =
          new UnshareableException(
              "The heap holds a "
                  + heapName
                  + ", but this node has no such class. Add it to the class path or, if it has been renamed, to "
                  + Renames.FILE
                  + ".");
      missing.initCause(new ClassNotFoundException(heapName)); // Web sessions look for it.
      throw missing;
    }
    return found;
  }

  /** Returns the heap's name for a class, once sure that no other class has it too. */
  public String soleHeapNameOf(String name) {
    Renames renames = renames();
    String heapName = renames.ofType(name);
    List<String> claimants = renames.typesCalled(heapName);
    if (claimants.size() > 1) {
      findSole(heapName, claimants);
    }
    return heapName;
  }

  private @Nullable Class<?> findSole(String heapName, List<String> names) {
    List<Class<?>> found = names.stream().flatMap(this::find).toList();
    if (found.size() > 1) {
      throw OtherVersion.refusal(
          ("Both %s and %s have the name %s in the heap. In %s, give the one that is new a name"
                  + " that no class has had, as in %3$s = %3$s2.")
              .formatted(found.get(0).getName(), found.get(1).getName(), heapName, Renames.FILE));
    }
    return found.isEmpty() ? null : found.get(0);
  }

  private Stream<Class<?>> find(String name) {
    for (ClassLoader loader : loaders()) {
      try {
        return Stream.of(Class.forName(name, false, loader));
      } catch (ClassNotFoundException e) {
        // The next loader may have it.
      }
    }
    return Stream.empty();
  }

  /** Loads a class of the named packages by the name that it has in this node's code. */
  public Class<?> loadNamed(String name) {
    return Stream.of(name)
        .filter(any -> packages.contain(name.replace('.', '/')))
        .flatMap(this::find)
        .findAny()
        .orElseThrow(() -> new UnshareableException("The agent's packages have no " + name + "."));
  }

  private List<ClassLoader> loaders() {
    List<ClassLoader> all = wovenLoaders();
    ClassLoader context = Thread.currentThread().getContextClassLoader();
    if (context != null) {
      all.remove(context);
      all.add(0, context);
    }
    return all;
  }
}
