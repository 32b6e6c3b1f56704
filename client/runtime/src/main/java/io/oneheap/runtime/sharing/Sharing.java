package io.oneheap.runtime.sharing;

import io.oneheap.UnshareableException;
import io.oneheap.node.api.Node;
import io.oneheap.node.host.StackRoom;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.OutOfLine;
import io.oneheap.runtime.sharing.Graph.Member;
import io.oneheap.runtime.spi.ExecutorThread;
import io.oneheap.runtime.spi.KindWithFields;
import io.oneheap.runtime.spi.Shareable;
import io.oneheap.runtime.types.Kinds;
import io.oneheap.runtime.types.TextState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Gives every object of a {@link Graph} its handle, or none. All that can fail comes first, on
 * handles that no instance has yet. Then the instances get them, under one node-wide lock.
 */
@OutOfLine
public final class Sharing {
  /** Orders the moments at which objects become shared, and guards {@link HeldMonitors}' lists. */
  static final Object LOCK = new Object();

  private final List<Member> members;
  private final List<@Nullable Object[]> values = new ArrayList<>();
  private final List<Slots> images = new ArrayList<>();
  private volatile boolean sharerWasTold;

  private Sharing(List<Member> members) {
    this.members = members;
  }

  /** Returns the slot values for {@code roots}. */
  static @Nullable Object[] share(@Nullable Object[] roots, int partition, String where) {
    StackRoom.forOperation();
    StaticValues.catchUp();

    while (true) {
      CarriedFields carried = new CarriedFields(roots, where);
      Graph graph = carried.graph();
      Node node = Shared.node();
      ExecutorThread.Guarded section = ExecutorThread.guarded();
      for (Member member : graph.members()) {
        if (section != null) {
          section.sharing(member.instance);
        }
        SentFields.sharing(member.instance);
        member.handle(node.create(node.newId(partition), Kinds.typeOf(member.kind)));
        member.handle().identityHash = System.identityHashCode(member.instance);
      }
      StoredServices.sharing(graph.members());
      @Nullable Object[] encoded = carried.encodeRoots();
      if (graph.members().isEmpty()) {
        return encoded;
      }
      PendingMapEntries.holdBack(graph);
      if (new Sharing(graph.members()).commit(node, carried)) {
        graph.members().forEach(member -> PendingMapEntries.saveFor(member.handle()));
        return encoded;
      }
    }
  }

  /** Returns once every object of a graph that is being shared has its handle. */
  public static void awaitHandles() {
    synchronized (LOCK) {
      // Handles are given out under this lock.
    }
  }

  /**
   * Returns false, having changed nothing, if another thread has just shared, locked or sent a
   * member.
   */
  private boolean commit(Node node, CarriedFields carried) {
    members.forEach(member -> values.add(Graph.encode(member.plans)));
    boolean lockedElsewhere;
    try (InheritedMonitor.Reserve monitors = new InheritedMonitor.Reserve(members)) {
      monitors.take(this::checkUnlessTold);
      synchronized (LOCK) {
        if (isAnyTaken() || !monitors.isComplete()) {
          return false;
        }
        for (int i = 0; i < members.size(); i++) {
          Member member = members.get(i);
          Slots image = member.kind.image(member.instance, values.get(i));
          image = carried.addTo(image, member.instance);
          boolean hasFields = member.kind instanceof KindWithFields;
          images.add(hasFields ? LightKinds.lighten(image, values.get(i)) : image);
          node.define(member.handle(), images.get(i));
        }
        Maker.revokeOthers(members);
        try {
          lockedElsewhere = monitors.around(this::attach);
        } catch (Error e) {
          throw node.breakDown(e); // Only some of the members may have their handles.
        }
      }
    }
    images.forEach(Additions::shared);
    try {
      checkUnchanged();
    } catch (UnshareableException e) {
      sharerWasTold = true;
      throw e;
    } finally {
      for (int i = 0; i < members.size(); i++) {
        Member member = members.get(i);
        // A thread that is still inside a monitor checks the real fields as it leaves.
        if (!(lockedElsewhere && member.kind.keepsContentsInFields())) {
          member.kind.shared(member.instance, member.handle(), values.get(i));
        }
        KeptInstances.shared(member.instance, member.handle(), hasLocalState(member));
      }
    }
    return true;
  }

  private boolean isAnyTaken() {
    for (Member member : members) {
      if (Shared.handleOf(member.instance) != null || SentFields.holdsUpSharing(member.instance)) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasLocalState(Member member) {
    return member.kind instanceof KindWithFields withFields
        && !withFields.localState(member.instance).isEmpty();
  }

  private void attach() {
    // Every handle has its instance before any instance leads another thread to a handle.
    for (Member member : members) {
      member
          .handle()
          .attach(
              member.instance instanceof Shareable
                  ? member.instance
                  : Identities.anchorFor(member.instance));
    }
    List<StringBuilder> builders = new ArrayList<>(0);
    for (int i = 0; i < members.size(); i++) {
      Handle handle = members.get(i).handle();
      Object instance = members.get(i).instance;
      if (instance instanceof Shareable shareable) {
        shareable.oneheapHandle(handle);
      } else {
        Identities.attach(handle, instance, images.get(i));
        if (instance instanceof StringBuilder builder) {
          builders.add(builder);
        }
      }
    }
    if (!builders.isEmpty()) {
      TextState.markInUse(builders);
    }
  }

  private static boolean hasChanged(Member member, Slots image) {
    if (member.kind.keepsContentsInFields()) {
      return contentsDiffer(member);
    }
    Identities.Entry entry = Identities.find(member.instance);
    if (entry == null || !member.instance.getClass().isArray()) {
      return false;
    }
    synchronized (entry) {
      // Once a later version has been shown, the real elements are meant to differ.
      return entry.shown == image && Elements.differ(member.instance, image);
    }
  }

  private static boolean contentsDiffer(Member member) {
    @Nullable Object[] now = member.kind.contents(member.instance);
    for (int i = 0; i < now.length; i++) {
      if (!Shared.isSame(now[i], member.contents[i])
          && !(member.kind.isDerived(i) && Objects.equals(now[i], member.contents[i]))) {
        return true;
      }
    }
    return false;
  }

  /** Looks again as a thread leaves a monitor, for a write that was still under way. */
  private void checkUnlessTold() {
    if (!sharerWasTold) {
      checkUnchanged();
    }
  }

  /** Catches a write that another thread made to a real field after its image was taken. */
  private void checkUnchanged() {
    for (int i = 0; i < members.size(); i++) {
      Member member = members.get(i);
      if (hasChanged(member, images.get(i))) {
        throw new UnshareableException(
            "One thread changed a "
                + member.instance.getClass().getTypeName()
                + " while another was sharing it, and the change is lost. Share an object before"
                + " other threads use it, or hold its lock while you share it.");
      }
    }
  }
}
