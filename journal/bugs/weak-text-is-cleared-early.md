# weak-text-is-cleared-early: open

A weak reference to a stored string or box, or its entry in a `WeakHashMap`, can be cleared while the program has another read of it. 034860e4 does the same. `EvictedValuesIT` has the expected failures.

Two objects hold one string. A node decodes a copy for each. The program keeps the first, and uses the second as a weak key. Once no cached object has that text, only the second copy keeps the entry alive.
In one JVM there is one string, and the entry stays. A program is safe if it keeps the very instance that it used as the key.

## Why the rule for times and decimals does not carry over

Only the collector knows whether a copy is alive. So a node must have counted each copy *from its read*, which is before it knows that the program will watch that text. [The twin's fix](copy-loses-identity-entry.md) counts the first 10,000, and never clears what may have an uncounted copy.

| Option, none built | Why not |
|---|---|
| The twin's rule | A few dozen requests read 10,000 strings, so most first references would come too late. Strings have no rising numbers, so none would ever be cleared. A weak interner, or a weak map of locks by id, would then grow without end |
| Intern every read | Exact. It [took 30 to 39% of a node's processor time](../decisions/strings-without-interning.md) |
| Intern every read after the first such reference | One weak cache in a library would bring that cost back, and earlier reads would still be missed |
| Give later reads of a watched text its stand-in | It misses the reads before the reference, as in the test |
| A filter of the texts that have uncounted copies | It soon says yes to all, which is the first row again |

An exact answer at no cost to other programs would need a walk of the JVM's heap for equal copies, just before a text is let go. That takes native code and a pause.

## A second reading

A second, model-run reading found no small rule either. Having the search link each equal copy that it meets would miss most fields, whose strings a cached object does not keep. A soft reference only puts the loss off, and would keep a weak map's values until memory runs out.

It also found the bug to be wider: no second read is needed. If the object that has the value is evicted, the reference is cleared within about a second, for times and decimals too (`aWeakReferenceLastsWhileAnEvictedObjectHasItsValue`).
That part is not shown to be unfixable. A node could note each holder, and ask the heap's collector about it as `KeptInstances` does. It would also have to learn of a change to a holder that it no longer caches. That was not built.
