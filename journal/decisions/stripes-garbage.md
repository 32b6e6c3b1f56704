# Garbage across stripes

A stripe sees only its own references, so with several, any object may be live. Cycles of references
cross stripes, and a map's buckets lie on all of them. [The manual](../../server/stripe/src/main/java/io/oneheap/stripe/garbage/package-info.java) has the result.

| Problem | Options | Chosen, and why |
|---|---|---|
| When is marking complete? | Count ids sent and received; or rounds of polls | Rounds. Batches forward ids all the time, so those counts never stand still under load. The count of objects newly marked does |
| Whose buckets are live? | The owner broadcasts a marked map; stripes subscribe; stripes ask in each round | They ask. Servers know no classes, so an owner cannot tell a map from any object. Asking needs no state at the owner, and the answer also confirms the earlier messages |
| A lost message | Number and resend; or give the cycle up | Give it up. A failover already does |
| "Never partly there" | Each stripe condemns by itself; or a promise and one verdict | The verdict. Otherwise a failover between two stripes' records leaves half a graph for a rejoined node to link |
| A node that is cut off from one stripe | It holds the cycle up; it reports everything to every stripe; it reports through the others | Through the others. The first starves collection, and the second multiplies the cost by the count |
| A stripe cannot check another's id | Make the owner take part in each batch that stores one; check a suspect handle when it is stored; check all after an expiry | After an expiry. Every bucket refers to its map, so the first would make most puts span stripes. The second needs a check on each path that sends a reference |

At first a node that had expired anywhere did nothing until every stripe had answered. In 0.5% of seeds that
stalled callers behind a dead stripe that they did not need. Now only a batch that stores such an id waits.

One stripe runs the same steps and polls only itself. It needs no second round and no promise.

A moment from before a cycle can reach another stripe's garbage, which its own stripe cannot see to be
gone. So such moments are ended, after the usual 5 s. At first the promise did that. In 1 seed of 64,000 a moment
was still served on one stripe when another had promised, and read a hidden object. Now all end them a step earlier.

The first commit kept the node's reports in a map by stripe, which the simulator's check on leaks rightly
could not tell from a leak. It failed 190 of 200 seeds.

A sweep of 504,000 seeds found three more causes:

| Seeds | What went wrong | Fix |
|---|---|---|
| 3 | A run was decided on the stripe of its new object, and undecided on its lock's for a whole cycle. Only its answer referred to the object, and the roots had only saved answers and a part's changes | An undecided run's answers are roots too |
| 1 | A batch put an entry in a map that an undecided part was creating on the same stripe. A new object counts as marked and is never followed, so the bucket was condemned | A cycle starts from the buckets of an undecided part's objects too |
| 6 | A thread took a lock behind an unsaved batch, and released it without waiting. It kept that batch's edits, and so their objects, until its next lock. This was not peculiar to stripes | The end of a section drops them. If it ends inside a moment, they still last until the thread's next lock |
