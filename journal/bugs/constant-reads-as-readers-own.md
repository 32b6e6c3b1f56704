# A node read its own constant where another had stored a different one

Found by a model acting as a tester of ordinary programs. The fix for [`static-constant-loses-identity`](static-constant-loses-identity.md) caused it.

- **How it showed:** Each node had `static final Worker WORKER = new Worker(ID)`, and one stored it as a job's owner. Every node then read itself there, if the stored id was 0, or lay in a record or a `List.of`. A constant with no fields even changed its class. Where the copy was read, a `ConcurrentHashMap` could not find it as a key.
- **Cause:** The check that a constant has the stored data skipped defaults, collections and nested objects. A copy was hashed by its id, but had been placed by its name.
- **Fix:** `SameData` compares classes and data all the way down, and skips only a field that the stored object is too short to have. Every constant is stored with a copy. A copy keeps the name, as a key and when it is stored again.
- **Also fixed:** `cyclic-constant-unreadable`, from the same tester: a constant that referred to itself overflowed the reader's stack.
- **Test:** `StaticConstantsIT.soDoesOneThatDiffersByAZeroOrFurtherDownOrInItsClass` and `aConstantWithTheSameDataIsTheReadersOwnWhateverItsShape`.
- **Cost:** A read fetches all that the copy holds. One more stored object for each constant with no fields, from each node that stores it. A section that captures another node's constant is not shipped.
