# Keys that hash a `Locale` were lost on another JDK

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **How it showed:** JDK 25 found none of the keys that JDK 17 had put in a `ConcurrentHashMap` and in Guava's `ImmutableMap`.
- **Cause:** Every JDK class with a `hashCode` of its own was taken to be stable, and `Locale`'s is not.
- **Fix:** The stored keys are the evidence: for a concurrent map [before a miss](record-key-changes.md), and for a woven table in `TableKeys`, before a node's first look-up of anything but a string or a box. Either throws, and iteration still works.
- **Test:** `EditedKeysIT`, and the case `hash-differs-between-jdks`, with both JDKs.
- **Cost:** Up to 8 more look-ups, once for each table that a node loads.

Refusing such keys would stop programs that run on one JDK. Checking as the table loads would make it unreadable, even for a copy.
