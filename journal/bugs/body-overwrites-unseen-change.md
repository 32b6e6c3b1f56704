# An atomic body overwrites a change after a walk, or in a cache (open)

- **Found** by an independent, model-run test of the clients, on real processes.
- **Showed:** a body copied a concurrent map's keys and found a seat free. Another thread sold it, and the body's `put` was saved over that. In a `heap.cache`, so was a `replace` over a newer value, and a `put` over a removal. So was a `LongAdder`'s `reset` after its `sum`.
- **Cause:** a walk notes only the buckets whose values it gives. A cache's `replace` is not checked as a plain write, and `excuseSweep` takes every removal for a sweep.
- **Not fixed yet.**
- **Test:** the slow case of this name.
