package host;

import java.lang.ref.WeakReference;
import java.lang.reflect.InvocationTargetException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The program that {@code run} starts. */
public class Restarter {
  public static void main(String[] args) throws Exception {
    List<WeakReference<ClassLoader>> loaders = new ArrayList<>();
    Set<String> errors = new LinkedHashSet<>();
    int worked = 0;
    for (int i = 0; i < 50; i++) {
      try (var loader = new URLClassLoader(new URL[] {Path.of(args[0]).toUri().toURL()})) {
        loaders.add(new WeakReference<>(loader));
        Thread.currentThread().setContextClassLoader(loader);
        loader.loadClass("check.Cart").getMethod("start").invoke(null);
        worked++;
      } catch (InvocationTargetException e) {
        errors.add(e.getCause().toString().replaceAll("@\\p{XDigit}+", ""));
      }
      Thread.currentThread().setContextClassLoader(null);
    }
    for (int i = 0; i < 5; i++, Thread.sleep(500)) {
      System.gc();
    }
    errors.forEach(System.out::println);
    System.out.println(worked + " starts worked");
    System.out.println(
        loaders.stream().filter(loader -> loader.get() != null).count() + " loaders remain");
  }
}
