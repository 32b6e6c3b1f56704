package io.oneheap.node.engine.locks;

import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.CallSite;
import io.oneheap.node.section.Hold;
import io.oneheap.node.section.Holds;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.message.ToStripe;
import java.lang.StackWalker.StackFrame;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells the stripe of sections that have published part of their work under an inner lock. If the
 * node dies in one, the heap keeps that part alone, and the stripe logs where it came from.
 */
public final class PartlySaved {
  private static final StackWalker STACK = StackWalker.getInstance();
  private static final List<String> NOT_THE_PROGRAM =
      List.of("io.oneheap.node.", "io.oneheap.runtime.", "java.", "jdk.");

  private PartlySaved() {}

  /**
   * Notes the caller's place in the program, if leaving {@code inner} would be the first to publish
   * under an outer lock. It walks the stack, so call it on the strand's thread and with no mutex.
   */
  public static void locate(Strand strand, Handle inner) {
    CallSite known = null;
    if (strand.section.inPlaceLock == inner.id() && strand.depth(inner) == 1) {
      known = strand.section.inPlaceSite;
      strand.section.inPlaceSite = null;
    }
    Hold outer = outerHold(strand, inner);
    if (outer != null && outer.splitAt == null && strand.wouldPublish(inner)) {
      outer.splitAt = textOf(known != null ? known : new CallSite());
    }
  }

  /** Says which section is about to take a lock, so that only its first release walks the stack. */
  public static void entering(Strand strand, Handle lock, CallSite site) {
    strand.section.inPlaceLock = lock.id();
    strand.section.inPlaceSite = site;
  }

  private static String textOf(CallSite site) {
    String text = site.text;
    if (text == null) {
      String whole = STACK.walk(PartlySaved::firstOfProgram);
      text = whole.substring(Math.max(0, whole.length() - Limits.CALL_SITE_CHARS));
      site.text = text;
    }
    return text;
  }

  /** Goes ahead of the batch that leaving {@code inner} publishes. */
  public static void publishing(Memberships memberships, Strand strand, Handle inner) {
    Hold outer = outerHold(strand, inner);
    if (outer != null && outer.splitAt != null && !outer.isPartlySaved) {
      outer.isPartlySaved = true;
      memberships.get(outer.lock.stripe).link.send(stripe -> tell(stripe, outer));
    }
  }

  /** Follows a shipped section that has saved the strand's work so far. */
  public static void shipped(Memberships memberships, Strand strand, Handle inner, String section) {
    Hold outer = outerHold(strand, inner);
    if (outer != null && !outer.isPartlySaved) {
      outer.splitAt = section.substring(Math.max(0, section.length() - Limits.CALL_SITE_CHARS));
      outer.isPartlySaved = true;
      memberships.get(outer.lock.stripe).link.sendWithNext(stripe -> tell(stripe, outer));
    }
  }

  /** Follows the outer lock's release. */
  static void left(Memberships memberships, Hold hold) {
    if (hold.isPartlySaved) {
      memberships
          .get(hold.lock.stripe)
          .link
          .sendWithNext(stripe -> stripe.partlySaved(hold.lock.handle.id(), ""));
    }
  }

  /** Tells of a hold, if it is partly saved. Each check-in must do that again. */
  static void tell(ToStripe stripe, Hold hold) {
    if (hold.isPartlySaved && hold.splitAt != null) {
      stripe.partlySaved(hold.lock.handle.id(), hold.splitAt);
    }
  }

  /** Returns the first write lock that the strand took before {@code inner}. */
  private static @Nullable Hold outerHold(Strand strand, Handle inner) {
    Holds holds = strand.holds;
    for (int i = 0; i < holds.count() && holds.get(i).lock != inner.lock; i++) {
      if (holds.get(i).mode == Mode.WRITE) {
        return holds.get(i);
      }
    }
    return null;
  }

  private static String firstOfProgram(Stream<StackFrame> frames) {
    return frames
        .filter(frame -> NOT_THE_PROGRAM.stream().noneMatch(frame.getClassName()::startsWith))
        .findFirst()
        .map(PartlySaved::describe)
        .orElse("an unknown place");
  }

  /** Leaves out the package, because every section that publishes in parts sends this. */
  private static String describe(StackFrame frame) {
    int packageChars = frame.getClassName().lastIndexOf('.') + 1;
    String whole = frame.toStackTraceElement().toString();
    return whole.substring(whole.indexOf(frame.getClassName()) + packageChars);
  }
}
