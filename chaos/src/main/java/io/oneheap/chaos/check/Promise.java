package io.oneheap.chaos.check;

/** What the checker looks for. docs/promises.md states each exactly, under the same name. */
public enum Promise {
  SAVED("an acknowledged change is never lost"),
  ONCE("a change takes effect at most once"),
  WHOLE("a batch takes effect whole, and no thread sees part of one"),
  FRESH("a lock's holder, or a snapshot, sees every change saved before"),
  CLEAN("a read shows saved changes only"),
  RECENT("an unlocked read is at most one lease behind, pauses aside"),
  EXCLUSIVE("one holder at a time changes what a lock guards"),
  FENCED("a fencing token rises when its lock moves"),
  ENTRIES("what is put in a concurrent map comes out exactly once"),
  QUEUED("what is put in a queue comes out once, in order"),
  WOKEN("a signal wakes its waiter"),
  INTACT("an object that only a node holds stays whole"),
  FREED("what nothing reaches or holds is freed"),
  TRUTHFUL("a call that is said to have failed has no effect"),
  QUIET("only a fault that keeps a node from the stripe causes exceptions"),
  REFUSING("with no working stripe, nothing is acknowledged and reads stop"),
  RECOVERING("service returns unaided after each fault, and nothing crashes");

  private final String statement;

  Promise(String statement) {
    this.statement = statement;
  }

  public String statement() {
    return statement;
  }
}
