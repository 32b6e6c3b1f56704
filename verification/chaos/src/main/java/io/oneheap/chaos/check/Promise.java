package io.oneheap.chaos.check;

/**
 * What the checker looks for. docs/reference/promises.md states each exactly, under the same name.
 */
public enum Promise {
  SAVED("an acknowledged change is never lost"),
  ONCE("a change takes effect at most once"),
  WHOLE("a batch takes effect whole, and no thread sees part of one"),
  MOMENT("one call on a shared object reads one moment"),
  FRESH("a lock's holder, or a snapshot, sees every change saved before"),
  CLEAN("a read shows saved changes only"),
  RECENT("an unlocked read is at most one lease behind"),
  EXCLUSIVE("one holder at a time changes what a lock guards"),
  COUNTED("an update under the wrong lock is counted or refused, never lost"),
  SOUND("a section that a stack overflow unwinds is saved like any other"),
  FENCED("a fencing token rises when its lock moves"),
  ENTRIES("what is put in a concurrent map comes out exactly once"),
  QUEUED("what is put in a queue comes out once, in order"),
  SCHEDULED("a task takes effect exactly once unless it is cancelled, and never early"),
  CACHED("a cache gives its key's last write until that expires, and never after"),
  WATCHED("a watch's call follows the last saved change, and sees it"),
  WOKEN("a signal wakes its waiter"),
  INTACT("an object that only a node holds stays whole"),
  FREED("what nothing reaches or holds is freed"),
  TRUTHFUL("a call that is said to have failed has no effect"),
  QUIET("only a fault that keeps a node from a stripe causes exceptions"),
  REFUSING("with no working stripe, nothing is acknowledged and reads stop"),
  SPARED("a stripe that is away stalls only the callers that need it"),
  RECOVERING("service returns unaided after each fault, and nothing crashes");

  private final String statement;

  Promise(String statement) {
    this.statement = statement;
  }

  public String statement() {
    return statement;
  }
}
