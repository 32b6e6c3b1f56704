# Old and new nodes did not run each other's sections

- **Found by:** a model, while trying [level 2](../decisions/levels.md#level-2) beside the jars of 45bfa442.
- **Showed:** during a rolling upgrade, a hot lock moved between the versions. Results stayed right.
- **Cause:** OneHeap's own stored classes had changed, and they counted as the program's code when two nodes compared theirs.
- **Fix:** each of those two packages adds a fixed number to the digest. An old node checks the digest too, so that is the hash of its files in 45bfa442.
  A section in those classes, or a call on a cache, still needs the same release, since its inputs differ.
- **Test:** `OtherVersionIT.oneHeapsOwnClassesMayDiffer`. Only the runs below check the two numbers. For caches and web sessions, it has two tests that are expected to fail. Both shipped once the nodes were of one release.

One node of the real 45bfa442 and one new node shared a hot lock for 8 s, on overloaded cores. Every total was exact, and each line came once.

| Section | Calls | Shipped |
|---|---|---|
| Takes an inner lock, stores a record, and sometimes throws | 1,303 | 1,118 |
| The same with two time zones, so that the digests differ as they did | 262 | 0 |
| The same with the Spring starter on the class path, in two runs | 291 and 644 | 116 and 550 |
| Prints too | 361 | 175 |
| An atomic's addition, or a map's `merge` | 2,978 | 2,535 |

**Cost:** a new node's section that runs on an old node has that release's bugs. Jars of 45bfa442 from a compiler that writes other bytes still differ.
