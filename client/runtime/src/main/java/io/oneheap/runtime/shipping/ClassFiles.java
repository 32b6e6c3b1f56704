package io.oneheap.runtime.shipping;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.JarURLConnection;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.jar.JarFile;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/** Lists the class files that one loader would load from the named packages. */
final class ClassFiles {
  private static final String SUFFIX = ".class";
  private static final Pattern VERSIONED = Pattern.compile("META-INF/versions/\\d+/(.*)\\.class");

  private final List<String> prefixes;
  private final Map<String, Long> checksums = new HashMap<>();

  /** The classes that were found in several versions. */
  private final Set<String> doubtful = new HashSet<>();

  private final Set<String> listedJars = new HashSet<>();

  private ClassFiles(List<String> prefixes) {
    this.prefixes = prefixes;
  }

  /**
   * Returns the CRC-32 of each class's file, by its internal name. The classes that are {@code
   * loaded} lead to the jars that nothing else does.
   */
  static Map<String, Long> of(ClassLoader loader, List<String> prefixes, List<String> loaded)
      throws IOException, URISyntaxException {
    ClassFiles files = new ClassFiles(prefixes);
    for (String prefix : prefixes) {
      for (URL directory : Collections.list(loader.getResources(prefix))) {
        files.addDirectory(directory, prefix);
      }
    }
    // A jar need not have entries for its directories.
    for (URL manifest : Collections.list(loader.getResources(JarFile.MANIFEST_NAME))) {
      files.addJarOf(manifest);
    }
    for (File file : classPathOf(loader)) {
      files.addIfJar(file);
    }
    for (String name : loaded) {
      files.addJarOf(files.checksums.containsKey(name) ? null : loader.getResource(name + SUFFIX));
    }
    for (String name : files.doubtful) {
      try (InputStream chosen = loader.getResourceAsStream(name + SUFFIX)) {
        if (chosen != null) {
          files.checksums.put(name, checksumOf(chosen.readAllBytes()));
        }
      }
    }
    return files.checksums;
  }

  private static List<File> classPathOf(ClassLoader loader) {
    List<File> files = new ArrayList<>();
    for (ClassLoader each = loader; each != null; each = each.getParent()) {
      if (each == ClassLoader.getSystemClassLoader()) {
        Stream.of(System.getProperty("java.class.path", "").split(File.pathSeparator, -1))
            .forEach(path -> files.add(new File(path)));
      } else if (each instanceof URLClassLoader withUrls) {
        Stream.of(withUrls.getURLs())
            .filter(url -> url.getProtocol().equals("file"))
            .forEach(url -> files.add(new File(url.getPath())));
      }
    }
    return files;
  }

  @SuppressWarnings("EmptyCatch")
  private void addIfJar(File file) throws IOException {
    if (file.isFile() && file.canRead()) {
      try (JarFile jar = new JarFile(file, false)) {
        addJar(jar);
      } catch (ZipException notAJar) {
        // The loader skips it too.
      }
    }
  }

  private void addJarOf(@Nullable URL entry) throws IOException {
    if (entry != null && entry.openConnection() instanceof JarURLConnection connection) {
      try (JarFile jar = open(connection)) {
        addJar(jar);
      }
    }
  }

  private void addJar(JarFile jar) {
    if (listedJars.add(jar.getName())) {
      prefixes.forEach(prefix -> addEntries(jar, prefix, prefix));
      if (jar.isMultiRelease()) {
        jar.stream()
            .map(entry -> VERSIONED.matcher(entry.getName()))
            .filter(name -> name.matches() && prefixes.stream().anyMatch(name.group(1)::startsWith))
            .forEach(name -> doubtful.add(name.group(1)));
      }
    }
  }

  private void addDirectory(URL directory, String prefix) throws IOException, URISyntaxException {
    if (directory.openConnection() instanceof JarURLConnection connection) {
      try (JarFile jar = open(connection)) {
        addEntries(jar, connection.getEntryName(), prefix);
      }
      return;
    }
    Path root = Path.of(directory.toURI());
    try (Stream<Path> paths = Files.walk(root, FileVisitOption.FOLLOW_LINKS)) {
      for (Path path : paths.filter(each -> each.toString().endsWith(SUFFIX)).toList()) {
        String name = prefix + root.relativize(path).toString().replace(File.separatorChar, '/');
        add(name, checksumOf(Files.readAllBytes(path)));
      }
    }
  }

  private static JarFile open(JarURLConnection connection) throws IOException {
    connection.setUseCaches(false); // Otherwise closing it would close it for others too.
    return connection.getJarFile();
  }

  /** A jar has its checksums ready. */
  private void addEntries(JarFile jar, String start, String prefix) {
    jar.stream()
        .filter(entry -> entry.getName().startsWith(start) && entry.getName().endsWith(SUFFIX))
        .forEach(entry -> add(prefix + entry.getName().substring(start.length()), entry.getCrc()));
  }

  private void add(String file, long checksum) {
    String name = file.substring(0, file.length() - SUFFIX.length());
    Long earlier = checksums.put(name, checksum);
    if (earlier != null && earlier != checksum) {
      doubtful.add(name);
    }
  }

  private static long checksumOf(byte[] classFile) {
    CRC32 checksum = new CRC32();
    checksum.update(classFile);
    return checksum.getValue();
  }
}
