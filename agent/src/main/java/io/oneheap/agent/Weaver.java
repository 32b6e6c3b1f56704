package io.oneheap.agent;

import io.oneheap.runtime.Packages;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;

/** Decides how much of a class to rewrite. Thread-safe. */
final class Weaver {
  /** Between them they lock, use arrays and create the commonest collections. */
  private static final List<String> SAMPLES =
      List.of(
          "java/util/Timer",
          "java/util/Properties",
          "java/lang/Throwable",
          "java/lang/Module",
          "java/util/Locale");

  private final Packages packages;
  private final Map<ClassLoader, Map<String, Optional<Outline>>> outlines =
      Collections.synchronizedMap(new WeakHashMap<>());

  Weaver(Packages packages) {
    this.packages = packages;
  }

  /** Returns null if there is nothing to rewrite. The boot loader's classes see no runtime. */
  byte @Nullable [] weave(@Nullable ClassLoader loader, String name, byte[] classFile) {
    if (Reach.isNeverWoven(name)) {
      return null;
    }
    ClassReader reader = new ClassReader(classFile);
    byte[] woven = loader == null ? null : weave(loader, name, classFile, reader);
    return Survey.mayBeLoader(reader)
        ? LoaderWeaver.weave(woven == null ? classFile : woven)
        : woven;
  }

  /** Loads and links the passes, so that another core can do that while the application starts. */
  void warmUp() {
    ClassLoader loader = ClassLoader.getPlatformClassLoader();
    Hierarchy hierarchy = new Hierarchy(packages, loader, new ConcurrentHashMap<>(), Reach.CODE);
    for (String sample : SAMPLES) {
      try (InputStream in = Objects.requireNonNull(loader.getResourceAsStream(sample + ".class"))) {
        byte[] classFile = in.readAllBytes();
        new ClassWeaver(hierarchy, Outline.of(classFile, Reach.INSTANCES)).weave(classFile);
      } catch (IOException e) {
        throw new UncheckedIOException("cannot read the class file of " + sample, e);
      }
    }
  }

  private byte @Nullable [] weave(
      ClassLoader loader, String name, byte[] classFile, ClassReader reader) {
    Reach reach = Reach.of(packages, name, classFile);
    Hierarchy hierarchy =
        new Hierarchy(
            packages,
            loader,
            outlines.computeIfAbsent(loader, any -> new ConcurrentHashMap<>()),
            reach);
    if (reach == Reach.LIBRARY) {
      return LibraryWeaver.weave(classFile, reader, hierarchy);
    }
    return new ClassWeaver(hierarchy, hierarchy.outlineOfLoading(name, classFile)).weave(classFile);
  }
}
