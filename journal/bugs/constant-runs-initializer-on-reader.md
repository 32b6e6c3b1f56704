# Reading a stored constant ran the initializer of a class that the reader never used

Found by a model acting as a tester of ordinary programs. The fix for [`static-constant-loses-identity`](static-constant-loses-identity.md) caused it.

- **How it showed:** A worker read a job whose source was `Importer.SOURCE`. `Importer`'s initializer ran there, saved a change a second time, and threw for want of a setting. A worker that lacked the class could not read the job at all.
- **Cause:** A constant was found by reading its field, whatever the class's state.
- **First fix:** A node that lacks the class or the field reads the stored copy. If the initializer fails, the node logs that, and reads the constant if it was made, or else the copy. The program can no longer name the constant then, so it cannot get two.
- **Fixed** (`constant-runs-initializer-on-reader`): the store is [refused](constant-read-deadlocks-initializer.md#refusing-the-store) if the initializer locked or wrote shared state. Any other runs on the reader, as an enum's does. In one JVM, too, whoever holds a class's constant finds that its initializer has begun (JLS 12.4.1).
- **Tried:** "Run no initializer with effects to read a constant, and keep mutable ones apart" gave the copy unless a scan found the initializer harmless. That [stored keys twice](early-read-doubles-constant-key.md), silently and for good, and was undone.
- **Test:** `ConstantInitializersIT.aConstantIsReadThoughItsInitializerFailsOnTheReader`, and `aReadRunsAnInitializerWhoseEffectsAreLocal`.
- **Cost:** A constant that was renamed with no line in the list is read as a copy with no exception, as in the last release.

**Not chosen.** Putting the copy into the field as the class initialises would make them one object. But a table that the initializer has already filled would hold the other, and the comparison would wait for the heap inside an initializer.
