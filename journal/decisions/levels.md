# Levels, so that releases can roll

## The problem

Every link began with one wire version, and a server refused any other. So each upgrade stopped all servers and nodes.
The wire is about to change for speed, and again for moving partitions. Without a way to mix releases, each would be another stop.

## Options

None was timed: a greeting is sent once for each connection.

| Option | For | Against |
|---|---|---|
| Each link settles on the highest version that both ends speak | No saved state | The log is read by servers that come later, and a shipped call by a node that its caller never met. A pair's agreement says nothing of them |
| A flag for each feature | Features are independent | Each mix of flags is a configuration to test |
| Raise a saved level by itself once all speak it | No command | The last restart would end the way back, just when the new release first has all the load |
| **One saved level for each stripe, raised by an operator** | One order to test. Going back is safe until the command | One more step |

## What was built

- A greeting carries the sender's release: its version, and its lowest and highest level. A server refuses a caller with no level in common.
- A stripe's level is a log record and a snapshot's first chunk. A server that cannot speak it stops there, before anything that it could misread. A restore keeps it.
- The active refuses a node by the level that it has *logged*, not the one that is saved. Otherwise an old node could join while the record was on its way.
- It refuses to raise the level while a node of an earlier view has neither checked in nor expired, since releases are not logged.
- `oneheap upgrade --finish` checks every server, and then raises stripe by stripe. A server that goes back between those two steps stops at the record, and loses nothing.

Release 0.1 cannot roll into this one. That would need a whole speaker of wire version 4, kept only for old programs.

## Left for level 2

Nodes are not told the level, and a new heap starts at the first. With one level neither could be observed, and both only add to what is here:
the message that tells of level 2 is itself of level 2.

`LevelsIT` rolls servers and nodes under counted load, goes back, rolls again and finishes. Its later release is a stand-in: this code with another `ThisRelease`.
That tests the refusals and the command. It does not test that a release keeps to a lower level, which needs a real second one.

## Level 2

Two fixes first came with no level, since by reading 45bfa442 passes over what they add: removed stripes' ids in a snapshot, and inner locks in a printing section's answer.
Both were then tried beside its real jars.

| Tried, at 99fe21fb | Result |
|---|---|
| After `stripes remove`, an empty old mirror installs a new active's snapshot and takes over. Then the reverse | Every change was there |
| Old and new nodes share a hot section that prints under an inner lock | Each line came once. But neither runs the other's sections, which "would meet other code". By reading, that is because OneHeap's own stored classes count as the program's, and have changed. The lock moves instead |

So neither did harm, the second only by chance. Both still change what is sent, so both are now of level 2.

- A stripe at level 2 tells each node so, ahead of its welcome and when it is raised.
- A new heap starts at its servers' highest level, or it would lack those fixes until somebody finished an upgrade that never began. An added stripe gets its heap's level, as before.
- **Cost:** a new heap refuses the agent of 45bfa442, and an upgraded one has the two fixes in full only after `upgrade --finish`.

A heap of the real 45bfa442 was then rolled to this code. `--finish` refused while an old server ran, and while an old node did, and then raised the level under a running node.
After that an old node was refused and an old server stopped, each naming the level. `LevelsTest` and `SavedStateTest` cover what a stripe sends and saves at each level.

## Level 3

Heaps of the real 034860e4 were rolled to a5004a72 under load, with two nodes of each release, on four saturated cores. All nodes called a hot shipped section, whose holder was old and new in turn.
They also scheduled and cancelled tasks in `atomically`, linked new objects under a moving lock, and read each other's dates, decimals and enums, as fields and as keys.

| Run | Acknowledged calls | Missing, twice or wrong | Threw |
|---|---|---|---|
| Three stripes, as the manual says. Mixed servers had an old active, a new one, and an old one again | 32,098 | 0 | 0 |
| One stripe. Four servers were killed, actives among them, all went back and rolled again, and holders were paused for 1 s. `io.oneheap.back.busy` was 0 | 104,430 | 0 | 0 |
| The same on three stripes, with node caches of 1 MB | 41,609 | 0 | 0 |

Each task that was not cancelled ran once. In the first run `--finish` refused while old nodes ran, and named them. Web sessions, `heap.cache`, TLS and a killed node were not tried.

The lock that `atomically` and the tasks share kept moving, and calls waited over a second for it. So the same load ran at level 2 with no restart. The slowest call of 14 s took 1.2 and 2.7 s with only the old release,
4.6 and 1.4 s with mixed nodes, and 4.6 s with only new ones. With no load but that lock's, it took 0.4 to 0.6 s in every mix. These few runs on shared cores neither show nor rule out a longer tail.
Two more timed out soon after starting, while other tests had the cores.

## What moving partitions needs of level 1

A saved table of partitions, a saved list of stripes and a saved flag for several stripes only add records and messages. Nothing would write them until
partitions move, so they are left for that level. Ownership is already asked in one place, `Topology.stripeOf`, and nodes and servers now ask
`isStriped()` in place of counting stripes. Two other changes replace something, and so are in level 1.

### Each stripe's own locks

A concurrent map has a fence, and a count of clears, on each stripe. Their names were found by trying names until one hashed to that stripe.
Two nodes that disagreed on the layout for a moment would take different locks. They now lie in partition *k* for stripe *k*, which never moves.
That also ends a search for each map. The marks of disputed keys are entries, so they still search for a key, once for each class. Marks under the old keys
need no copying: they only tell running nodes of a dispute, and a node that starts reads it in the table of types.

### Stamps

Stripes took their remainders modulo the number of stripes, at 8 stamps a microsecond. A heap that gains a stripe while it runs would change the modulus,
and two batches could share a stamp. A level cannot add that change, since all stripes must make it at once, so it is part of level 1.
The modulus is 64, and the date gives 64 stamps a microsecond. At 8, a stripe would outrun the date from 125,000 batches a second.
On several stripes a stamp takes eight bytes in place of seven.
