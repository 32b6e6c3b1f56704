# Coroutines on Kotlin's own dispatchers missed their caller's writes

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed.

**How it showed.** Under a lock, a thread marked 20 seats sold, and counted 0 in `runBlocking(Dispatchers.Default)`, `async` or `flowOn`.

**Cause.** Kotlin's scheduler has queues of its own, so nothing made its work a task.

**Fix.** Each `DispatchedTask` is one, whichever queue it passes through. It is handed over when it is made, which carries a coroutine's parents across a `delay`, and again when it is resumed.
The scheduler's threads inherit nothing from whoever starts them.

**Test.** The case `coroutine-misses-writes`.
