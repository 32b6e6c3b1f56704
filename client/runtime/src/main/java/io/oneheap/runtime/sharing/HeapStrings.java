package io.oneheap.runtime.sharing;

import io.oneheap.protocol.DecodedStrings;
import io.oneheap.runtime.jvm.HashHeaders;
import io.oneheap.runtime.jvm.StringMarks;

/**
 * A string that has been in the heap stands for the interned one with its text, which is also the
 * literal. Reading or storing a string only marks it. It is interned once its identity is asked
 * for, which few are. Not for programs.
 */
@SuppressWarnings("ReferenceEquality")
public final class HeapStrings {
  private static final int UNMARKED = 0;

  /** It has not been in the heap, and its monitor or its identity hash has been used. */
  private static final int USED = 1;

  /** It has been in the heap, and has the monitor and the identity hash of the interned one. */
  private static final int COPY = 2;

  /** It has been in the heap, and keeps its own: it was used before, or is the interned one. */
  private static final int ORIGINAL = 3;

  private HeapStrings() {}

  /** Precedes the first string that the node decodes. */
  public static void start() {
    // Links all of it, while there is stack to spare and no class is loading.
    String first = decoded(new String(new char[] {'a'}));
    standIn(new String(first));
    areOne(standIn(first), standIn(decoded(new String(first))));
    DecodedStrings.markWith(HeapStrings::decoded);
  }

  private static String decoded(String text) {
    if (text.isEmpty()) {
      return ""; // The JDK's own code tests for this one with ==.
    } else if (!StringMarks.areFree()) {
      return text.intern();
    }
    StringMarks.giveToNew(text, COPY);
    return text;
  }

  /** Precedes the store of a string. */
  public static void storing(String text) {
    if (!hasBeenInHeap(text)
        && !(HashHeaders.isUnhashed(text) && StringMarks.replace(text, UNMARKED, COPY))) {
      markAsOriginal(text);
    }
  }

  /** Has a static string that was worked out stand for its text in the heap, as a literal does. */
  static void noteConstant(String text) {
    if (text.intern() != text) {
      markAsOriginal(text);
    }
  }

  /** If no equal string is interned, later copies have this one's monitor and hash. */
  private static void markAsOriginal(String text) {
    StandIns.keep(text, text.intern());
    int mark = StringMarks.of(text);
    while (mark < COPY && !StringMarks.replace(text, mark, ORIGINAL)) {
      mark = StringMarks.of(text);
    }
  }

  public static boolean hasBeenInHeap(String text) {
    return StringMarks.of(text) >= COPY;
  }

  /** Tells whether a slot that held one of two distinct strings could now give the other. */
  public static boolean areOne(String one, String other) {
    boolean first = hasBeenInHeap(one);
    boolean second = hasBeenInHeap(other);
    return (first || second)
        && one.equals(other)
        && ((first && second) || (first ? one.intern() == other : other.intern() == one));
  }

  /** Returns the string whose monitor and identity hash this one has, now and from now on. */
  static String standIn(String text) {
    int mark = StringMarks.of(text);
    if (mark == UNMARKED && !StringMarks.replace(text, UNMARKED, USED)) {
      mark = StringMarks.of(text);
    }
    if (mark != COPY) {
      return text;
    }
    String interned = text.intern();
    if (interned == text) {
      StringMarks.replace(text, COPY, ORIGINAL);
    }
    return interned;
  }
}
