# A sleeping thread was lost when memory ran out in another

**Problem.** The holder of the node's mutex makes the calls of sleeping threads. If memory runs out, the node leaves the heap, and `Callers.wakeAll`
wakes each sleeper so that it throws. Reading `Callers` for each step that allocates showed two at which a sleeper was in none of the places that `wakeAll` looks in:

| Step | What allocates | Threads left asleep for good, in the test |
|---|---|---|
| A call has ended, and its thread has left the table of waiting threads | Its place in the queue of threads to wake | 1 of 1 |
| The stack of queued calls has been taken, and is in a local variable | The growth of the table, or of the queue of due calls | 24 of 41 |

The first is the likely one. An attempt that fails for lack of memory ends its call, and the very next step allocates.

**Fix.** One rule: a sleeper leaves one place only once it is in the next. It leaves the table after it is queued for its wake-up, and the rest of the
taken stack is a field. Neither adds work to a call.

An intrusive queue of threads to wake would allocate nothing, but a thread can be in that queue twice, and any thread empties it. That was not built.

**Test.** `CallersTest` fills a small JVM's heap at each step. Its first versions could not fail, for two reasons. The JVM's first few
`OutOfMemoryError`s each leave a little room as they die, so the heap must be filled several times. And the first use of a `VarHandle` allocates,
so the error came before the stack was taken.

`CallersTest` also passes turns round rings of threads on a runner with no clock, which would hang on one lost wake-up. `CallersStress` races the queue under jcstress. Neither found a fault.
