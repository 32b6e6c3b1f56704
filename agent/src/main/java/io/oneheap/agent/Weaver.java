package io.oneheap.agent;

import io.oneheap.runtime.Packages;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Decides how much of a class to rewrite. Thread-safe. */
final class Weaver {
  private final Packages packages;
  private final Map<ClassLoader, Map<String, Optional<Outline>>> outlines =
      Collections.synchronizedMap(new WeakHashMap<>());

  Weaver(Packages packages) {
    this.packages = packages;
  }

  /** Does {@link #weave}, and weaves a class loader. The boot loader's classes see no runtime. */
  byte @Nullable [] weaveAll(@Nullable ClassLoader loader, String name, byte[] classFile) {
    byte[] woven = loader == null ? null : weave(loader, name, classFile);
    if (Reach.isNeverWoven(name) || !Survey.mayBeLoader(classFile)) {
      return woven;
    }
    return LoaderWeaver.weave(woven == null ? classFile : woven);
  }

  /** Returns the rewritten class file, or null if the class has nothing to rewrite. */
  byte @Nullable [] weave(ClassLoader loader, String name, byte[] classFile) {
    Reach reach = Reach.of(packages, name, classFile);
    if (reach == Reach.NOTHING) {
      return null;
    }
    Hierarchy hierarchy =
        new Hierarchy(
            packages,
            loader,
            outlines.computeIfAbsent(loader, any -> new ConcurrentHashMap<>()),
            reach);
    if (reach == Reach.LIBRARY) {
      hierarchy.noteLibrary(name, classFile);
      return LibraryWeaver.weave(classFile, hierarchy);
    }
    return new ClassWeaver(hierarchy, hierarchy.outlineOfLoading(name, classFile)).weave(classFile);
  }
}
