# Whole blocks, and locks that an exception skips

## The problem

Four programs that are right on one JVM went wrong at 54028c1.

| Program | Result |
|---|---|
| Debit, call a synchronized getter, halt before the credit | 90 of 100 saved |
| Debit, then a store that OneHeap refuses | 90 of 100 saved: the release that the exception unwound published the debit |
| `finally { lock.unlock(); }` on a field, after a lost lease | Reading the field threw, so the lock leaked for good |
| A pause inside a downgrade | The write lock was left before the read lock was taken, and others wrote under the "reader" |

All four come from one difference. On one JVM a field access never throws and a release has no effect that a crash could
cut in half.

## Inner releases

Each hold remembers the thread's count of writes when it was taken. A release publishes only if the count has moved. That
is one comparison. `notify`, `signal` and `wait` count, since another thread is meant to act on what came before them.

An inner write must still publish everything: another node may take that lock next, and Java promises it the earlier writes.
Keeping the inner lock until the outer one is left would make the block whole, but deadlocks programs that are right on one JVM.
So the node tells the stripe when a section is partly saved, and the stripe logs it if the node ends first. The call site
comes from `StackWalker`, once for each section. The all-clear rides on a later frame, so a node that dies within 25 ms of
finishing may be reported too.

## A refusal that unwinds a block

| Option | Why not |
|---|---|
| Every refusal dooms the section | Breaks programs that catch it inside the block and go on, which the docs allowed |
| Doom it at the next explicit `unlock` after any refusal | The same programs, with explicit locks |
| Inspect the stack at the release | A `finally` clause looks like any other code on the stack |
| **Weave the handlers** | Chosen |

The handler of a `synchronized` block passes its exception to the runtime. So does each `finally` clause and try-with-resources
that calls something. Two traps: C1 refuses a method whose handler covers a call in itself, so that range is cut; and a hook at the
start of a handler would skip the program's cleanup on a full stack, so it runs only for an `Exception`.

## A skipped `unlock`

| Option | Why not |
|---|---|
| Let a failed section go on reading old copies | It could loop or act on values that no lock guards any more |
| Allow reads of final fields only | Misses `stripes[i].unlock()`, non-final fields, and a write before the `unlock` |
| Weave the instructions that lead up to each `unlock` | Misses `close()` and helper methods |
| **Mark the thread's latest hold at each `try` and method that unlocks** | Chosen |

When OneHeap's exception leaves that scope, holds taken since the mark are released, and their section fails. Programs that never
take a shared explicit lock pay one static load for each mark.

## Downgrade

Retaking the read lock and throwing if someone got in between would have been honest, but rare failures of that kind are never
handled. The node now changes the hold's mode in place after the save, so there is no gap.
