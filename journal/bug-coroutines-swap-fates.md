# coroutines-swap-fates

Open. At 770b725a, on a quiet machine, the case `coroutine-misses-writes` failed after passing in the two full runs before it.
A failed block and a failed atomic body had each left a suspended coroutine. Both resumed together and called `delay`. The block's was refused, and the body's saved:
the reverse of the rule.

The cause was not traced. A guess is that a coroutine's parent passes through the thread that resumes it, and one timer thread resumed both.
Those two expectations are unchanged, and are now the open case.
