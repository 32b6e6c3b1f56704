package io.oneheap.agent.classfile;

import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_VOLATILE;
import static org.objectweb.asm.Opcodes.ASM9;

import io.oneheap.runtime.jvm.Packages;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Answers questions about the classes that one loader sees, without loading any. */
public final class Hierarchy {
  private final Packages packages;
  private final Set<String> early;
  private final ClassLoader loader;
  private final Map<String, Optional<Outline>> cache;
  private final boolean forLibrary;
  private final boolean keepsMembers;

  /** A hidden class may have the name of another, so its outline stays out of the cache. */
  private @Nullable Outline own;

  private final Map<String, Long> consulted = new HashMap<>();
  private final Map<String, Outline> parsing = new HashMap<>();
  private String libraryName = "";
  private byte[] libraryFile = {};
  private Set<String> ownNatives = Set.of();

  /** For a library it reads far fewer class files, which would slow an application's start. */
  public Hierarchy(
      Packages packages,
      Set<String> early,
      ClassLoader loader,
      Map<String, Optional<Outline>> cache,
      Reach reach,
      boolean keepsMembers) {
    this.early = early;
    this.keepsMembers = keepsMembers;
    this.forLibrary = reach == Reach.LIBRARY;
    this.packages = packages;
    this.loader = loader;
    this.cache = cache;
  }

  /**
   * Prefers the loader's class file to the bytes at hand, which another agent may have changed: a
   * class and all that use it must agree on its fields. A generated class has only the bytes.
   */
  public Outline outlineOfLoading(String name, byte[] classFile) {
    if (keepsMembers) {
      own = Outline.of(classFile, Reach.CODE);
      return own;
    }
    Outline outline = outline(name).orElseGet(() -> parse(name, classFile));
    cache.put(name, Optional.of(outline));
    return outline;
  }

  /** Spares the loader a search for the library class that it is loading. */
  public void noteLibrary(String name, byte[] classFile, Set<String> natives) {
    libraryName = name;
    libraryFile = classFile;
    ownNatives = natives;
  }

  /** Returns a class and its superclasses, nearest first, as far as they can be found. */
  public List<Outline> lineage(@Nullable String name) {
    List<Outline> lineage = new ArrayList<>();
    while (name != null) {
      Optional<Outline> outline = outline(name);
      outline.ifPresent(lineage::add);
      name = outline.map(Outline::superName).orElse(null);
    }
    return lineage;
  }

  /** Finds the first match among a class and its superclasses, then among their interfaces. */
  public Optional<Outline> findSupertype(String name, Predicate<Outline> matches) {
    Optional<Outline> own = outline(name).filter(matches);
    if (own.isPresent()) {
      return own; // The usual case, which needs no more class files.
    }
    List<Outline> lineage = lineage(name);
    return lineage.stream()
        .filter(matches)
        .findFirst()
        .or(
            () ->
                lineage.stream()
                    .flatMap(outline -> outline.interfaces().stream())
                    .flatMap(each -> findSupertype(each, matches).stream())
                    .findFirst());
  }

  /** Tells whether a class above this one, or an interface of it, matches. */
  boolean hasSupertype(Outline outline, Predicate<Outline> matches) {
    return Stream.concat(Stream.ofNullable(outline.superName()), outline.interfaces().stream())
        .anyMatch(name -> findSupertype(name, matches).isPresent());
  }

  boolean isCollection(String name) {
    return findSupertype(name, Outline::isCollectionInterface).isPresent();
  }

  /** Tells whether a class is a collection of any library, or a map's entry. */
  public boolean isContainer(Outline outline) {
    return hasSupertype(
        outline, each -> each.isCollectionInterface() || each.name().equals("java/util/Map$Entry"));
  }

  /** Returns the class that declares a called method, unless that class's code is woven. */
  public Optional<String> unwovenDeclarer(MethodInsnNode call) {
    if (Reach.isNeverWoven(call.owner) || call.owner.startsWith("[")) {
      return Optional.of(call.owner);
    } else if (call.name.equals("<init>")
        || (forLibrary && !ArrayCallees.mayBeUnwoven(call.owner, call.name, call.desc))) {
      return Optional.empty();
    }
    String method = call.name + call.desc;
    Optional<Outline> declarer =
        findSupertype(call.owner, each -> each.methods().containsKey(method));
    if (declarer.isEmpty()) {
      return isNamed(call.owner) ? Optional.empty() : Optional.of(call.owner);
    }
    return declarer.filter(each -> !each.weaves(method)).map(Outline::name);
  }

  public @Nullable Outline declarerIfVolatile(FieldInsnNode access) {
    if (Reach.isNeverWoven(access.owner)) {
      return null;
    }
    for (Outline outline : lineage(access.owner)) {
      FieldNode field = outline.field(access.name, access.desc);
      if (field != null) {
        return (field.access & ACC_VOLATILE) != 0 ? outline : null;
      }
    }
    return null;
  }

  /** Tells whether a call goes to native code that is not the JDK's. */
  public boolean callsNative(MethodInsnNode call) {
    if (call.owner.equals(libraryName)) {
      return ownNatives.contains(call.name + call.desc);
    } else if (call.itf
        || call.name.equals("<init>")
        || !mayTakeShared(call)
        || Reach.isNeverWoven(call.owner)
        || call.owner.startsWith("[")) {
      return false;
    }
    String method = call.name + call.desc;
    return findSupertype(call.owner, each -> each.methods().containsKey(method))
        .filter(each -> each.reach() != Reach.NOTHING && !each.weaves(method))
        .isPresent();
  }

  private boolean mayTakeShared(MethodInsnNode call) {
    return forLibrary
        ? ArrayCallees.mayBeUnwoven(call.owner, call.name, call.desc)
        : ArrayCallees.takesArray(call.desc)
            || call.desc.contains("Ljava/lang/Object;")
            || isNamed(call.owner)
            || packages.areMentionedIn(call.desc);
  }

  /** Tells whether code of the class {@code from} may cast to a type. */
  public boolean isAccessible(Type type, String from) {
    Type element = type.getSort() == Type.ARRAY ? type.getElementType() : type;
    String name = element.getInternalName();
    return element.getSort() != Type.OBJECT
        || packageOf(name).equals(packageOf(from))
        || outline(name).filter(each -> (each.access() & ACC_PUBLIC) != 0).isPresent();
  }

  private static String packageOf(String name) {
    return name.substring(0, name.lastIndexOf('/') + 1);
  }

  /** Tells whether the class at hand must keep its fields, methods and their modifiers. */
  public boolean keepsMembers() {
    return keepsMembers;
  }

  /** Returns the checksums of the class files that a library's weaving has depended on. */
  public Map<String, Long> consulted() {
    return Map.copyOf(consulted);
  }

  /** Returns 0 for a class that cannot be found. */
  public long checksumOf(String name) {
    return outline(name).map(Outline::checksum).orElse(0L);
  }

  public boolean isForLibrary() {
    return forLibrary;
  }

  /** Tells whether a class is in the named packages. */
  public boolean isNamed(String name) {
    return packages.contain(name);
  }

  /** Tells whether the program says that a native method touches nothing shared. */
  public boolean isListedAsLocal(String className, String method) {
    return ListedFields.isLocal(className, method + "()", loader)
        || ListedFields.isLocal(className, "*()", loader);
  }

  private Optional<Outline> outline(String name) {
    if (own != null && own.name().equals(name)) {
      return Optional.of(own);
    }
    if (parsing.containsKey(name)) {
      return Optional.of(parsing.get(name));
    }
    // Not computeIfAbsent: a loader's search may take locks that another weaving thread holds.
    if (!cache.containsKey(name)) {
      cache.putIfAbsent(name, read(name));
    }
    Optional<Outline> outline = cache.getOrDefault(name, Optional.empty());
    if (forLibrary && !name.equals(libraryName) && !name.startsWith("java/")) {
      consulted.put(name, outline.isPresent() ? outline.get().checksum() : 0);
    }
    return outline;
  }

  private Optional<Outline> read(String name) {
    if (name.equals(libraryName)) {
      return Optional.of(parse(name, libraryFile));
    }
    return classFileOf(name).map(classFile -> parse(name, classFile));
  }

  /** Reads a method's unwoven code, given its name and descriptor. Nothing of it is cached. */
  public Optional<MethodNode> codeOf(String owner, String method) {
    ClassNode node =
        new ClassNode(ASM9) {
          @Override
          public @Nullable MethodVisitor visitMethod(
              int access, String name, String descriptor, String signature, String[] thrown) {
            return method.equals(name + descriptor)
                ? super.visitMethod(access, name, descriptor, signature, thrown)
                : null;
          }
        };
    classFileOf(owner)
        .ifPresent(file -> new ClassReader(file).accept(node, ClassReader.SKIP_DEBUG));
    return node.methods.stream().findFirst();
  }

  private Optional<byte[]> classFileOf(String name) {
    ClassLoader source = name.startsWith("java/") ? ClassLoader.getPlatformClassLoader() : loader;
    try (InputStream in = source.getResourceAsStream(name + ".class")) {
      return in == null ? Optional.empty() : Optional.of(in.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the class file of " + name, e);
    }
  }

  private Outline parse(String name, byte[] classFile) {
    Reach reach = Reach.of(packages, name, classFile);
    Outline outline =
        Outline.of(classFile, early.contains(name) ? reach.atMost(Reach.CODE) : reach);
    // Finding them looks at other classes, which may lead back to this one.
    parsing.put(name, outline);
    try {
      Map<String, Boolean> shared = new HashMap<>();
      Transients.Verdict transients = Transients.in(outline, classFile, this);
      transients.shared().forEach(field -> shared.put(field, true));
      if (outline.shareable()) {
        shared.putAll(ListedFields.in(outline, loader));
      }
      Map<String, Caching> watched = new HashMap<>(transients.watched());
      watched.keySet().removeAll(shared.keySet());
      return outline.sharing(Map.copyOf(shared), Map.copyOf(watched), transients.sources());
    } finally {
      parsing.remove(name);
    }
  }
}
