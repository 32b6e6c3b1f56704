# An atomic body is refused for a write that loses nothing (open)

- **Found** by an independent, model-run test of the fix for [put-after-remove-loses-update](put-after-remove-loses-update.md), on real processes.
- **Shows:** a body looks at a value, and another thread changes it. The body is then refused at `taken = cash.getAndUpdate(old -> change)`, and at a concurrent set's `add` after a `remove` of that element. 0.3.0 saves both.
- **Cause:** a lambda that ignores the old value makes its call a `set`, even if the program uses the result. And any store after a removal with an unused result is refused, though a set's element has no value to lose.
- **Not fixed:** excusing every `getAndUpdate` would let one with an unused result lose an update. The weaver does not tell those apart.
- **Test:** the slow case of this name.
