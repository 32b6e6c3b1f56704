package io.oneheap.agent.classfile;

import static org.objectweb.asm.Opcodes.ACC_ENUM;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_INTERFACE;
import static org.objectweb.asm.Opcodes.ACC_NATIVE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_TRANSIENT;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;

/**
 * What a class declares, read from its class file so that nothing is loaded.
 *
 * @param methods access flags, by name and descriptor
 * @param exceptions whether a field is shared, where {@link Transients} or {@link ListedFields} say
 * @param watched the transient fields of which neither says anything, and how each is used
 * @param sources for each of those that is a cache, the fields that it is worked out from
 */
public record Outline(
    String name,
    @Nullable String superName,
    List<String> interfaces,
    Reach reach,
    int access,
    List<FieldNode> fields,
    Map<String, Integer> methods,
    long checksum,
    Map<String, Boolean> exceptions,
    Map<String, Caching> watched,
    Map<String, Set<String>> sources) {

  public static Outline of(byte[] classFile, Reach reach) {
    ClassNode node = new ClassNode();
    new ClassReader(classFile).accept(node, ClassReader.SKIP_CODE | ClassReader.SKIP_DEBUG);
    return new Outline(
        node.name,
        node.superName,
        node.interfaces,
        reach,
        node.access,
        node.fields,
        node.methods.stream()
            .collect(Collectors.toMap(each -> each.name + each.desc, each -> each.access)),
        Checksum.of(classFile),
        Map.of(),
        Map.of(),
        Map.of());
  }

  Outline sharing(
      Map<String, Boolean> decided, Map<String, Caching> undecided, Map<String, Set<String>> read) {
    return new Outline(
        name,
        superName,
        interfaces,
        reach,
        access,
        fields,
        methods,
        checksum,
        decided,
        undecided,
        read);
  }

  /** Tells whether this is an interface such as Collection, Map or a library's Multimap. */
  boolean isCollectionInterface() {
    return isInterface()
        && methods.containsKey("size()I")
        && methods.containsKey("isEmpty()Z")
        && methods.keySet().stream().anyMatch(method -> method.startsWith("contains"));
  }

  public boolean isInterface() {
    return (access & ACC_INTERFACE) != 0;
  }

  public boolean isEnum() {
    return (access & ACC_ENUM) != 0;
  }

  /** Tells whether instances can be shared. An enum constant is a value, and needs no handle. */
  public boolean shareable() {
    return reach == Reach.INSTANCES && (access & (ACC_INTERFACE | ACC_ENUM)) == 0;
  }

  boolean weaves(String method) {
    return reach != Reach.NOTHING && (methods.getOrDefault(method, 0) & ACC_NATIVE) == 0;
  }

  /** Returns the fields that live in slots once an instance is shared. */
  public List<FieldNode> sharedFields() {
    return fields.stream().filter(this::isShared).toList();
  }

  public boolean isShared(FieldNode field) {
    return shareable()
        && (field.access & ACC_STATIC) == 0
        && exceptions.getOrDefault(field.name, (field.access & ACC_TRANSIENT) == 0);
  }

  public Caching cachingOf(String field) {
    return watched.getOrDefault(field, Caching.NONE);
  }

  /** Tells whether writes to a field that stays on its node go through a setter. */
  public boolean hasCheckedWrites(FieldNode field) {
    return (watched.containsKey(field.name) || !exceptions.getOrDefault(field.name, true))
        && (field.access & (ACC_STATIC | ACC_FINAL)) == 0;
  }

  public @Nullable FieldNode field(String fieldName, String descriptor) {
    for (FieldNode field : fields) {
      if (field.name.equals(fieldName) && field.desc.equals(descriptor)) {
        return field;
      }
    }
    return null;
  }
}
