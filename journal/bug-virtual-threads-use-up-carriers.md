# virtual-threads-use-up-carriers

Fixed.

- **Showed:** on JDK 21, 1,000 virtual threads in `compute` or `atomically` hung for good.
- **Cause:** the waiters kept all 256 carriers, and the holder had given up its own to sleep.
- **Fix:** before JDK 24 the holder runs the program's code inside a real monitor, as `ConcurrentHashMap` does, and so keeps its carrier.
- **Test:** `VirtualThreadsIT.holdersThatSleepInAFunctionOrAnAtomicBodyGoOn`, which can fail only on JDK 21 to 23.
- **Cost:** on those JDKs, such bodies run at most one to a carrier.
- **Not chosen:** letting the waiters unmount. Those inside `synchronized` cannot, so they could still take every carrier.
