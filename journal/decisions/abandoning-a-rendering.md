# A rendering starts again where no moment suits two nested locks

## The problem

Two parts of [`silent-block-hides-remote-change`](../bugs/silent-block-hides-remote-change.md) were left. A block is *silent* if it was exposed and wrote nothing.

1. A sealed rendering is inside a lock that has changed since its moment, and takes a second lock, which a silent block has just left.
   It owes whatever that block heard of, but a new moment would change what the outer lock guards. It kept the old one. An expected failure showed that.
2. The record of silent blocks dies with their node, or with the stripe's active. No test showed that.

Reading the rule turned up a third. It covered blocks that were exposed when the rendering *began*. One that is first exposed during the round trip can
also have caused something in the moment. `andOneThatWasFirstExposedDuringItsRoundTrip` showed it.

## Nested locks

| Option | Outcome |
|---|---|
| Throw at the inner lock, as for a block that wrote | Fails any page with nested getters beside a block that only logs |
| Take the new moment all the same | One locked body would see two states, and could throw in mid-iteration |
| Finish in the old moment, and then run again | A later getter may log or flush. The stale output has then left, and the run cannot be repeated |
| Never keep the moment at a changed lock whose body takes another | Refuses nothing, and one JVM could print the result. But nested getters would lose their one moment beside every writer, exposed or not |
| **Throw at the inner lock, catch that at the rendering's bracket, and start again** | Chosen, and the only one built |

At the inner lock the seal is still whole, so nobody can have seen the run. The next run is *careful*: it takes a new moment at each lock that has changed, and so cannot
meet the conflict. Further runs then try for one moment as usual. If one of those is abandoned, the careful run's output stands.
A section around the rendering goes on, and so does a program that catches the exception inside the rendering.

The same rule ends the exception that such a rendering used to get after a block that *wrote*. `ExposedBlocksIT` asserted that exception, and now asserts the sale.

**What still throws:** a rendering that cannot run again, such as one that has changed an unshared object, or Gson's to a writer in memory. It throws at the inner lock, with the remedy.
It did so already if the block wrote, or ended during a recall. Now it also does after any other silent block, where it used to print a state that was most likely right.
The fourth option, for those renderings alone, would trade that rare exception for two moments at every changed outer lock. It is not built.

## Faults

The active notes when it last lost the record: as a holder expires, as a check-in omits a grant, as partitions arrive, and once all nodes have checked in.
At level 3 it tells each connection once, ahead of its next grant. A rendering that began earlier asks the stripes again at a lock that has been granted since.
So does one whose connection has changed, at any level. That is an ordinary new moment, so a rendering that cannot run again does not throw for it.

Not chosen: a silent block in each lock that is taken back. The stripe keeps those by hash for the whole view, so one node's death would add bytes to most later grants.

## Wrong guesses

- That any death or failover would show the miss. My first two scenarios passed without the fix. A fault gives the lock its stripe's latest stamp, and stripes soon hear of each other's stamps.
  It takes a stripe that is far ahead, here by its date, and nobody who can tell the lock's stripe of that.
- That `OutputMark` could take back half a value. Jackson's pretty printer stayed indented, so its depth is now saved too.

## Cost

These are counts from the code. Nothing was timed.

- A run that throws nothing, with no fault: three more comparisons at each lock of a sealed rendering, and one at each grant on the stripe. No lock or message grows.
- A fault: one message of about 8 bytes for each connection. A rendering that spans it takes one more moment, and runs again if it can.
- The third case: a silent block now counts if it overlaps the round trip, and not only its start. So there are more second runs beside short ones.
- An abandoned run: one exception, and a round trip for each changed lock of the careful run.

## Not covered

A block under the *read* lock of a `ReadWriteLock` is never noted as exposed. By reading, that matters only to a getter that takes the write lock and only reads. It has no test.
