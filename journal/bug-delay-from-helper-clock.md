# A `DelayQueue` accepted `nanoTime` through a helper

- **Showed:** a timer that was due did not come out on the next node.
- **Cause:** only the element's own classes were read.
- **Fix:** calls that could return a time are followed into other classes. A clock that starts from the date is accepted, since nodes agree on it.
- **Left:** a clock behind an interface or an abstract class. Seeing that needs a hook on every call of `nanoTime`.
- **Test:** `FairnessAndClocksIT`. **Cost:** a few class files are read, once for each class.
