package io.oneheap.spring.session;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * The unsaved changes to a request's copies since some moment, such as a block's start. Nothing
 * tells which thread has changed a copy, but an earlier change cannot be that block's.
 *
 * @param tests has no entry for copies of which every unsaved change counts
 */
record CopyChanges(Visit visit, Map<Copies, BooleanSupplier> tests) {
  static CopyChanges fromNow(Visit visit) {
    Map<Copies, BooleanSupplier> tests = new HashMap<>();
    visit.allSessions().forEach(it -> tests.put(it.copies(), it.copies().changedFromNow()));
    return new CopyChanges(visit, tests);
  }

  static CopyChanges all(Visit visit) {
    return new CopyChanges(visit, Map.of());
  }

  boolean areIn(Copies copies) {
    return tests.getOrDefault(copies, copies::haveChanged).getAsBoolean();
  }
}
