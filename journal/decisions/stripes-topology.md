# Setting up, and backing up, several stripes

With one stripe, a data directory was the heap. With several, there are many new ways to start the
wrong directory in the wrong place, and most of them would show part of the heap as empty. A bucket
that was never written reads as empty, so nothing would throw.

## The id says where a stripe belongs

| Option | Catch |
|---|---|
| A new field in the identity file | A new disk format, and a replaced server must be told it by the others |
| A record in the log with every stripe's random id, made when they first meet | Nothing is known until the log is replayed, and only by trusting whoever came first |
| The heap's id in the cluster's file | Anyone can then create an empty stripe that passes for a lost one |
| **The count and the index in the id itself** | The random part shrinks from 63 bits to 51 |

The id already reaches every place that needs it: the disk, a replaced server, nodes and operators.
Earlier releases drew only positive ids, so the sign bit marks the new kind, and an old heap is a
one-stripe heap with no conversion.

`init`, `restore` and `recover` make all the stripes' directories in one call, and take no id. So
no later call can make a stripe of an existing heap. The cost is moving directories when there are
more than three machines. A kept copy of an unused directory would still pass, as it does for one stripe.

We first thought that it was enough for nodes and stripes to compare ids. But a node connects as soon
as any stripe serves it. If that was the impostor, the node refused the sound stripes and read from the
empty one. So a stripe that has never had a node now waits until all the others have answered it.
That needed no new record: its roster is empty exactly until then.

## Spreading the actives

An active could look where the other actives are, and move to an emptier machine. That stops at
uneven spreads that need a chain of moves, and two stripes can move at once. A preferred server, worked
out from the list of servers alone, has neither fault. For every layout that `init` makes, up to 64
stripes, we computed that no machine is preferred by more than its share, rounded up.

Handing back must not undo a slow active's handover, or an operator's. A growing wait would only
make the fight slower. Instead a server that was invited remembers its link to the preferred server, and hands back
only on a later link. A restart makes one, so a rolling restart ends with the actives spread.

## The backup's cut

Snapshots taken at any positions would hold half of a transfer, or an effect without its cause.

| Option | Catch |
|---|---|
| Stop logging, drain the prepared parts, take snapshots | A part that is prepared on one stripe and held up on another cannot drain, except by an abort |
| Cut every log at one stamp, with no pause | One stripe may forget a commit before its cut that another learns only after its own. It is also no single instant |
| **Stop applying, and decide the open parts at restore** | Callers wait for one round trip of the command |

An active tells nothing that it has not applied. So if all have stopped at one instant, their states
are what a crash at that instant could have left, and the rule that decides parts after a crash
decides them in the backup. Nothing is drained, and the hold is one comparison for each block.

A deposed active would stop at a stale position. So each confirms its view through its log as it goes on.
The mirror that takes the snapshot is stopped first, since it could otherwise be past the position
before it hears of it.

With three stripes, TLS and a machine at a load of about 140 on 32 cores, the command measured
24 to 29 ms from its first hold to its last release, in four backups. We have no figure from an idle machine.

## Restoring into any number

An object's stripe is its partition modulo the count, so a restore only deals objects out. It streams
them, and keeps in memory just those that undecided parts change. One stripe into one takes the
same path. Nodes, answers and kept commits are dropped, since no old node can join the new heap.
That also ended the wait of one lease after a restore.

## One node, many ids

A node has an incarnation on each stripe, and `evict` must find them all for a node that does not
answer. Names need not be unique. A node-wide number in the check-in would have to be saved in
the roster, so instead a node's ids share their first 32 bits.
