# Identity hashes differed between nodes

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **How it showed:** Seats that were sharded by their default `hashCode` were sold twice. Transfers that locked in the order of `System.identityHashCode` deadlocked two nodes.
- **Cause:** Each JVM gave its own instance a hash.
- **First fix:** The sharer's hash is stored as an added field. The agent gives a woven class a `hashCode` that returns it, and sends `System.identityHashCode` and `super.hashCode()` there. It must be the hash from before the sharing, since local tables may hold the object already. Older objects go by their id. The handle keeps the number, so hashing reads no copy and never waits.
- **The JDK's objects** have no `hashCode` to weave, so `HashHeaders` sets the hash in each new instance's header, with the compare-and-set that HotSpot itself uses. It finds the hash's place by trial at start, and writes nothing if that fails. An array, an atomic, a date and a plain object store the hash in slots after their own. A collection, a `BitSet` or a lock has no such room, so it goes by its id, and the sharer gives its own instance that hash if it has none yet.
- **Test:** `IdentityIT`.
- **Cost:** 4 to 10 bytes for each stored object, but for collections and locks.

A `BitSet` and an `EnumSet` were left out at first, since the look-up of their handles hashed them. `Identities` now knows that an object with no hash has no entry.

That left one case: a collection or a lock that was hashed before it was shared, or was locked then, has another hash on the node that shared it. Using a concurrent one can hash it.
"Try keeping a collection's hash in its type's name" made the test pass with no change of format, and was removed. Each such object added a type for good, and sharing 5,000 took 37 s and not 2.2 s.

Adding the field is a write to the type table, so at first a full store could not be read after the upgrade. A node then went on without it until the store had room.

**The fix.** Every object's hash is in [the store's header](../decisions/rule-object-header.md), and comes with each copy. The added field, the slots and the ids that were reserved to fit a hash are gone.
Nodes still read the slots of objects that data format 4 stored.

**Biased locking** gave every JDK object another hash, since a biased header has no room for one. `HashHeaders` takes away a bias that no thread has yet, in the same compare-and-set.
A constructor may have locked the new instance, as `Throwable`'s does. A `notifyAll` ends that bias without hashing it.
