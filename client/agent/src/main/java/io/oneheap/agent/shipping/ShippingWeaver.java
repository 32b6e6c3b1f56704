package io.oneheap.agent.shipping;

import static org.objectweb.asm.Opcodes.ACC_INTERFACE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNCHRONIZED;
import static org.objectweb.asm.Opcodes.V1_5;
import static org.objectweb.asm.Opcodes.V1_7;
import static org.objectweb.asm.Opcodes.V1_8;

import io.oneheap.agent.classfile.Hierarchy;
import io.oneheap.runtime.shipping.Initialisers;
import io.oneheap.runtime.shipping.Offers;
import io.oneheap.runtime.shipping.Site;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** The steps that prepare one class of the named packages for shipping, in their order. */
public final class ShippingWeaver {
  private static final String INITIALISER = "<clinit>";
  private static final String HOOKS = Offers.class.getPackageName().replace('.', '/');

  private final ClassNode node;
  private final Hierarchy hierarchy;
  private final Checks checks;
  private final SealWeaver seals;
  private final AdditionWeaver additions;
  private final BodyMakers bodies;
  private final Map<MethodNode, OutletUses> outlets = new HashMap<>();
  private final Set<String> tooLarge;
  private final Set<MethodNode> mayLoopForEver = new HashSet<>();

  /** Takes the names and descriptors of the methods that have no room for offers and guards. */
  public ShippingWeaver(ClassNode node, Hierarchy hierarchy, Set<String> tooLarge) {
    this.node = node;
    this.hierarchy = hierarchy;
    this.checks = new Checks(node.name, hierarchy);
    this.seals = new SealWeaver(node, checks, hierarchy);
    this.additions = new AdditionWeaver(node, hierarchy);
    this.bodies = new BodyMakers(node, hierarchy);
    this.tooLarge = tooLarge;
    Initialisers.note(
        node.name, node.methods.stream().anyMatch(method -> method.name.equals(INITIALISER)));
  }

  /** Tells whether these passes have put a call there. Its callee knows about shared arrays. */
  public static boolean isHook(MethodInsnNode call) {
    return call.owner.startsWith(HOOKS);
  }

  /**
   * Guards the uses of the named packages' classes in a class outside them, or in the one that the
   * JVM makes for a lambda. Returns whether there were any.
   */
  public static boolean guardOutsider(ClassNode node, MethodNode method, Hierarchy hierarchy) {
    int size = method.instructions.size();
    if ((node.version & 0xFFFF) >= V1_5 && !method.name.equals(INITIALISER)) {
      GuardWeaver.weaveClassUses(method, Checks.ofOutsider(node.name, hierarchy));
    }
    return method.instructions.size() != size;
  }

  /** Tells whether a call needs a guard, which it gets only in a method of the class. */
  public boolean guards(MethodInsnNode call) {
    return checks.needsGuard(call);
  }

  /** Adds the twins of the blocks. Comes before the passes that rewrite code. */
  public void outlineBlocks() {
    for (MethodNode method : node.methods) {
      if (EndlessLoops.mayBeIn(method)) {
        mayLoopForEver.add(method);
      }
    }
    // An interface can have no twin before Java 8.
    if ((node.version & 0xFFFF) >= ((node.access & ACC_INTERFACE) != 0 ? V1_8 : V1_7)) {
      for (MethodNode method : List.copyOf(node.methods)) {
        if (hasRoom(method)) {
          List<MethodNode> twins = BlockOutliner.weave(node.name, method, hierarchy);
          twins.forEach(GuardWeaver::weaveLoops);
          twins.stream()
              .filter(
                  twin ->
                      Arrays.stream(twin.instructions.toArray())
                          .anyMatch(EndlessLoops::makesEndlessStream))
              .forEach(mayLoopForEver::add);
          node.methods.addAll(twins);
        }
      }
    }
    node.methods.forEach(this::outletsOf);
  }

  private OutletUses outletsOf(MethodNode method) {
    return outlets.computeIfAbsent(method, any -> new OutletUses(node.name, method, checks));
  }

  /** Comes before the passes that replace calls and fields. */
  public void guard(MethodNode method) {
    if (hasRoom(method)) {
      Counters.weave(node.name, method);
      TimedCallWeaver.weave(method);
      additions.weave(method);
    } else {
      additions.weaveWithoutRoom(method);
    }
    if (method.name.equals(INITIALISER)) {
      seals.weaveInitialiser(method);
    } else if (method.name.startsWith("$SWITCH_TABLE$")) { // ecj's, for a switch on an enum.
      GuardWeaver.weaveClassUses(method, checks);
    } else if (hasRoom(method)) {
      GuardWeaver.weave(method, checks, outletsOf(method), hierarchy);
      seals.weaveBlocks(method);
      if (mayLoopForEver.contains(method)) {
        method.instructions.insert(GuardWeaver.hook("mayLoopForEver"));
      }
    } else {
      method.instructions.insert(GuardWeaver.trap("calls a method that is too large to guard"));
    }
  }

  /**
   * Comes after all other passes.
   *
   * @param access the method's modifiers before those
   */
  public void finish(MethodNode method, int access, boolean delegated) {
    AdditionWeaver.rememberQuietClass(method);
    if (method.name.equals(INITIALISER)) {
      GuardWeaver.weaveInitialiser(node.name, method);
    } else if ((access & (ACC_SYNCHRONIZED | ACC_STATIC)) == ACC_SYNCHRONIZED) {
      Site.Form form = delegated ? Site.Form.DELEGATED : Site.Form.METHOD;
      node.methods.add(MethodOutliner.weave(node.name, method, form));
      seals.weaveEntry(method);
    }
  }

  /** Comes once every method is finished. */
  public void addBodyMakers() {
    bodies.addTo(node, checks);
  }

  /** Tells whether a method gets its offers, guards and hooks. */
  public boolean hasRoom(MethodNode method) {
    return !tooLarge.contains(method.name + method.desc);
  }
}
