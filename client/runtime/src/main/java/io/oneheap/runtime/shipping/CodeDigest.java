package io.oneheap.runtime.shipping;

import io.oneheap.node.object.NodeThread;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.Packages;
import io.oneheap.runtime.types.StableHash;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.charset.Charset;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TimeZone;

/**
 * A hash of all that a section's result may depend on without a guard: the class files of the named
 * packages, Java's version, and the default locale, charset and time zone. Not for programs.
 *
 * <p>OneHeap's own stored classes count as the same in every release, so that a hot lock stays
 * where it is while nodes are upgraded. Their releases must work on the same objects in any case.
 */
public final class CodeDigest {
  private static final long PLATFORM =
      StableHash.ofText(
          Runtime.version().feature() + Charset.defaultCharset().name() + System.lineSeparator());

  /** What each package of those adds, if it is there: the hash of its files in 45bfa442. */
  private static final Map<String, Long> OWN_PACKAGES =
      Map.of(Packages.STORED, 0x18F951F3A1618E26L, Packages.WEB_SESSIONS, 0xB8C7D96EC7E7B1F6L);

  /**
   * The class files, as they were when this many changes of the code and classes had been noted.
   */
  private record Listing(
      int changes,
      int loaded,
      Set<Map.Entry<String, Long>> files,
      Set<String> classNames,
      long hash,
      long ownHash) {}

  private static volatile Listing latest = new Listing(-1, 0, Set.of(), Set.of(), 0, 0);

  private static final ClassValue<Boolean> IS_NAMED =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return Installation.get().packages().contain(type);
        }
      };

  private CodeDigest() {}

  /** Reads the class files ahead of the first call that needs them. */
  public static void prepare() {
    Thread thread = new NodeThread(CodeDigest::listing, "oneheap-code-digest");
    thread.start();
  }

  static long current() {
    long hash = StableHash.combine(PLATFORM, listing().hash());
    hash = StableHash.combine(hash, Locale.getDefault().hashCode());
    hash = StableHash.combine(hash, Locale.getDefault(Locale.Category.FORMAT).hashCode());
    hash = StableHash.combine(hash, Locale.getDefault(Locale.Category.DISPLAY).hashCode());
    return StableHash.combine(hash, TimeZone.getDefault().getID().hashCode());
  }

  /** Returns a digest that only nodes of this release of OneHeap have. */
  static long ofThisRelease() {
    return StableHash.combine(current(), listing().ownHash());
  }

  /** Tells whether this node may run a section for a caller with this digest. */
  static boolean matches(long digest, Site site) {
    return (!site.isOneHeaps && digest == current()) || digest == ofThisRelease();
  }

  /** Returns false for a class of the named packages that was generated, or cannot be listed. */
  static boolean covers(Class<?> type) {
    Class<?> source = type.isHidden() ? type.getNestHost() : type;
    return listing().classNames().contains(source.getName()) || !IS_NAMED.get(source);
  }

  /** Tells whether a class is one of the program's own, with a file. */
  static boolean lists(Class<?> type) {
    return IS_NAMED.get(type) && listing().classNames().contains(type.getName());
  }

  private static Listing listing() {
    Listing listing = latest;
    return listing.changes() == Installation.get().codeChanges()
            && listing.loaded() == LoadedClasses.count()
        ? listing
        : listAgain();
  }

  private static synchronized Listing listAgain() {
    Installation installation = Installation.get();
    int changes = installation.codeChanges();
    Listing last = latest;
    List<Map.Entry<String, Long>> lately = LoadedClasses.since(last.loaded());
    if (last.changes() == changes && last.files().containsAll(lately)) {
      latest =
          new Listing(
              changes,
              last.loaded() + lately.size(),
              last.files(),
              last.classNames(),
              last.hash(),
              last.ownHash());
    } else {
      // A loaded class counts even if its file has been replaced since.
      List<Map.Entry<String, Long>> loaded = LoadedClasses.since(0);
      List<String> names = loaded.stream().map(Map.Entry::getKey).toList();
      Set<Map.Entry<String, Long>> files = new HashSet<>(loaded);
      files.addAll(installation.redefinedClasses().entrySet());
      try {
        for (ClassLoader loader : installation.wovenLoaders()) {
          files.addAll(ClassFiles.of(loader, installation.packages().prefixes(), names).entrySet());
        }
      } catch (IOException | URISyntaxException | RuntimeException e) {
        files.clear(); // Then it covers no class, and matches no node that offers one.
      }
      Set<String> classNames = new HashSet<>();
      Set<String> ownPackages = new HashSet<>();
      long hash = 0;
      long ownHash = 0;
      for (Map.Entry<String, Long> file : files) {
        classNames.add(file.getKey().replace('/', '.'));
        long ofFile = StableHash.combine(StableHash.ofText(file.getKey()), file.getValue());
        Optional<String> own =
            OWN_PACKAGES.keySet().stream().filter(file.getKey()::startsWith).findAny();
        if (own.isPresent()) {
          ownPackages.add(own.get());
          ownHash += ofFile;
        } else {
          hash += ofFile;
        }
      }
      hash += ownPackages.stream().mapToLong(OWN_PACKAGES::get).sum();
      latest = new Listing(changes, loaded.size(), files, classNames, hash, ownHash);
    }
    return latest;
  }
}
