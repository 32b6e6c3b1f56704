# outage-fills-healthy-stripe (open; only the message is fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed.** While one stripe was down, another filled with garbage and told its writers to remove data, which cannot help.

**Cause.** No cycle runs without every stripe.

**Done.** The refusal names the stripe that the node cannot reach. `OutageGarbageScenariosTest` shows that. The open case of this name asks for the writes to be served, and fails.

**Why the garbage stays.** The plan was to free what was made after the other stripe went down. It was worked through, and not built, because it is unsafe.
A stripe cannot tell one that is down from one that is only cut off from it, and a batch stores a reference to a saved foreign object without that object's stripe.
So a node can link a new object from the absent stripe, drop it here, and die. This stripe then sees exactly what it sees when the object is garbage.

**Two safe designs, neither built.**
- Nodes save, on the owner, that an object is about to be stored elsewhere. Storing a reference then needs the owner's stripe, which breaks `spared` in another way, and every older object would count as stored elsewhere.
- During an outage, each node remembers which of the stripe's new objects it stores elsewhere, and reports them as held. The stripe then frees new objects alone, with all older ones as roots.
  Every node that leaves or dies takes its list along, and so does a failover, after which all objects count as old. A node's list also grows for as long as the outage lasts.

The second would pass the case, but not end the fault, and a mistake in it frees live objects. The fault itself loses nothing: the write is refused whole, with its cause and remedy.

## Why no design ends it

Take stripes A and B that cannot reach each other, and a node that has read an object X of A and then reaches only B.

1. `spared` says that its batch on B alone is served. So it may store X there, and then die.
2. Another node drops A's last reference to X.
3. A has had the same messages whether or not step 1 stored X. If it did, freeing X loses confirmed data. So A keeps X in both histories.
4. The node may have read all that A holds. A program that then replaces its data in a store over half full is refused, though it keeps no more than before.

So a design must refuse either the batch on B or the writes on A, or lose data. The second design above would only narrow this to outages in which a node or an active ends.
`CutOffGarbageTest` plays both histories, so that no later remedy frees X.
