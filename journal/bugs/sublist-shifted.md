# sublist-shifted

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed.** After another thread's `remove(0); add(5)`, a sublist's `clear()` deleted elements that it had never held.

**Cause.** A sublist noticed only its own thread's resizes, and another length.

**Fix.** Before a write, `SlotRange` compares its slots with the version that it last saw, and throws if more have changed than this node has replaced.

**Cost.** Another node's `set` within the range also fails the write, since the slots cannot tell it from a shift. Reads never throw for that: a first attempt checked them too, and would have failed right programs that only read.

**Test.** `CallbacksIT.aSublistFailsOnceAnotherThreadHasShiftedIt`.
