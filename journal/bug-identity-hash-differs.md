# Identity hashes differed between nodes

- **How it showed:** Seats that were sharded by their default `hashCode` were sold twice. Transfers that locked in the order of `System.identityHashCode` deadlocked two nodes.
- **Cause:** Each JVM gave its own instance a hash.
- **Fix:** The sharer's hash is stored as an added field. The agent gives a woven class a `hashCode` that returns it, and sends `System.identityHashCode` and `super.hashCode()` there. It must be the hash from before the sharing, since local tables may hold the object already. Older objects go by their id. The handle keeps the number, so hashing reads no copy and never waits.
- **Test:** `IdentityIT`.
- **Cost:** About 5 bytes for each stored object of a woven class.

Writing the hash into the instance's header would also cover arrays and the JDK's objects, but rests on each JVM's private layout. Those still have a hash for each instance.

Adding the field is a write to the type table, so at first a full store could not be read after the upgrade. A node now goes on without it until the store has room, as `ThirdFormatIT` shows.
