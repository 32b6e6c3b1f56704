package io.oneheap.agent;

import io.oneheap.agent.library.WovenLibraries;
import io.oneheap.runtime.jvm.Packages;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Loads one package's classes afresh, woven. The JVM verifies what such a loader defines. */
class WeavingLoader extends ClassLoader {
  private final String prefix;
  private final Weaver weaver;
  private final UnaryOperator<byte[]> beforeWeaving;

  WeavingLoader(String packageName) {
    this(packageName, UnaryOperator.identity());
  }

  WeavingLoader(String packageName, UnaryOperator<byte[]> beforeWeaving) {
    this(packageName, packageName, beforeWeaving);
  }

  /** Weaves one package as a library, unless it is also the named one. */
  WeavingLoader(String packageName, String named, UnaryOperator<byte[]> beforeWeaving) {
    this(WeavingLoader.class.getClassLoader(), packageName, named, beforeWeaving);
  }

  WeavingLoader(
      ClassLoader parent, String packageName, String named, UnaryOperator<byte[]> beforeWeaving) {
    super(parent);
    this.prefix = packageName + ".";
    this.weaver =
        new Weaver(
            Packages.fromAgentOptions("packages=" + named),
            new WovenLibraries(),
            new OtherAgents(List.of()));
    this.beforeWeaving = beforeWeaving;
  }

  /** Also puts in the hooks that only a program with web sessions gets. */
  static WeavingLoader withStarter(String packageName) {
    return new WeavingLoader(packageName) {
      @Override
      public @Nullable InputStream getResourceAsStream(String name) {
        boolean isStarters = name.startsWith("io/oneheap/spring/");
        return super.getResourceAsStream(isStarters ? "org/junit/jupiter/api/Test.class" : name);
      }
    };
  }

  byte[] wovenClassFile(String name) throws ClassNotFoundException {
    String path = name.replace('.', '/');
    try (InputStream in = getResourceAsStream(path + ".class")) {
      if (in == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] classFile = beforeWeaving.apply(in.readAllBytes());
      return Objects.requireNonNullElse(weaver.weave(this, path, classFile), classFile);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (!name.startsWith(prefix)) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    byte[] woven = wovenClassFile(name);
    return defineClass(name, woven, 0, woven.length);
  }
}
