package io.oneheap.unwoven;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicMarkableReference;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import java.util.concurrent.atomic.AtomicStampedReference;
import java.util.function.ToIntFunction;

/** The ways in which a library, or the JDK for it, can ask whether two objects are one. */
@SuppressWarnings("ReferenceEquality")
public final class IdentityQuestions {
  private static final AtomicReferenceFieldUpdater<IdentityQuestions, Object> FIELD =
      AtomicReferenceFieldUpdater.newUpdater(IdentityQuestions.class, Object.class, "field");

  private volatile Object field;

  private IdentityQuestions(Object value) {
    field = value;
  }

  public static List<String> thatTellApart(Object one, Object other) throws IOException {
    return answering(false, one, other);
  }

  public static List<String> thatTakeForOne(Object one, Object other) throws IOException {
    return answering(true, one, other);
  }

  private static List<String> answering(boolean same, Object one, Object other) throws IOException {
    Map<String, Boolean> answers = new TreeMap<>();
    ToIntFunction<Object> hash = System::identityHashCode;
    Map<Object, Object> table = new IdentityHashMap<>();
    table.put(one, one);
    AtomicReference<Object> exchanged = new AtomicReference<>(one);
    exchanged.compareAndExchange(other, null);
    answers.put("==", one == other);
    answers.put("hash", System.identityHashCode(one) == hash.applyAsInt(other));
    answers.put("key", table.containsKey(other));
    answers.put("value", table.containsValue(other));
    answers.put("atomic", new AtomicReference<>(one).compareAndSet(other, null));
    answers.put("exchange", exchanged.get() == null);
    answers.put("array", new AtomicReferenceArray<>(new Object[] {one}).compareAndSet(0, other, 1));
    answers.put("updater", FIELD.compareAndSet(new IdentityQuestions(one), other, null));
    answers.put("stamped", new AtomicStampedReference<>(one, 0).compareAndSet(other, 1, 0, 1));
    answers.put("marked", new AtomicMarkableReference<>(one, false).attemptMark(other, true));
    answers.put("serialized", serializedSize(one, other) == serializedSize(one, one));
    synchronized (one) {
      answers.put("monitor", Thread.holdsLock(other));
    }
    answers.values().removeIf(answer -> answer != same);
    return new ArrayList<>(answers.keySet());
  }

  private static int serializedSize(Object... objects) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream out = new ObjectOutputStream(bytes)) {
      out.writeObject(objects);
    }
    return bytes.size();
  }
}
