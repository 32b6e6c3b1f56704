# Held records: early hand-offs, and mirrors that know the grants

[early-hand-offs.md](early-hand-offs.md) says how rules 1 to 6 and 10 were built. There the active applies only saved records, and a grant brings the held ones.
[known-grants.md](known-grants.md) has rules 7 to 9, what the list costs, and a trial in which nodes tell the mirrors.

## Two problems

**A moving lock waits for a save at each hand-off.** At 034860e4 a traced hand-off took 1,324 µs from grant to grant, and 740 of those were the save.
An experiment that passed the lock on from a mirror's memory went from about 620 hand-offs a second to 1,350, and one that waited for nothing to 2,040. With 25 threads on each node the two were level, at about 7,500 sections against 4,500.
Neither handled a failover.

**A failover stalls every free lock for 2 s at 200 nodes,** though a mirror serves after 0.1 s. Grants are not logged, so the new active must read all 40 MB of check-ins before it knows that a lock is free. Smaller check-ins did not shorten that.

The plain cure for the second is to save each grant, which would put a save back into each hand-off. So they are designed together.

## The rules

A record is *held* once the active and a mirror in good standing have it in memory. Both are then already writing it.

1. A mirror reports how far it holds, and a vote ranks a log by its end in memory.
2. The active applies held records, and may show them to the next holder of their lock. Mirrors apply only saved ones.
3. A release, an answer, an output, an unlocked read and anything sent to another stripe wait until all that they rest on is saved. A node keeps its batch until then.
4. A grant counts as having shown the lock's last batch, even if it brings no copy.
5. A check-in names what the node was shown, and apart from that what it was told is saved. If the first is lost, the node is sent away, and its locks move once it has left or its lease is over. If the second is lost, the stripe has lost saved data, as today.
6. Renewals, expiries, token eras, snapshots and garbage verdicts wait for the save.
7. The log lists who *may hold* each lock. A node is listed, in a held record, before it is sent a grant. It is struck off only behind its batches, and that may be as late as is convenient.
8. A new active grants a lock once each listed node has checked in or expired, or one has claimed it for writing. So a free lock is granted at once.
9. An active that all three servers elected logs *doubt*. Until every node has checked in or expired, and that is logged, it and its successors wait for all nodes, as today.
10. A new connection's grant does not vouch for a copy from an earlier one.

A grant's record rides in the block of the batch before it, so a hand-off that follows a change waits for one mirror's round trip in all. A free lock, or one that was only read, pays that round trip where today it pays none.
Rule 7 allows the record to be logged ahead, as a reservation, which removes that cost wherever the next holder is known: the head of a queue, a lender, or the creator of an object.

## What the models showed

[The models](../../verification/model/README.md) find no violation, and catch each of 13 unsafe readings.

| Search | States | In CI |
|---|---|---|
| Hand-offs: 2 nodes, 2 batches, 2 unsaved records | 12,493,551 | yes |
| Views 0 to 2 with held records, and markers only | 1,063,543 | yes |
| Hand-offs with 3 batches | 23,989,497 | no |
| Views 0 to 2 with held records, and one record | 19,161,724 | no |

A search of three nodes had found nothing when it was stopped, unfinished, after seven minutes.

Adding held records to the model of views left its three searches without them at exactly their old counts.

- **Wrong guess: a deposed active may have to reload its snapshot.** It never has to. An election that leaves it out needs both others in good standing, and one of those has the record or has caught up from a log with it. So the store needs no way to undo.
- **Wrong guess: a mirror must not report in a view below its promise.** That was written as an unsafe reading, and the search found nothing. The mirror takes no block of the old view after its vote, and the vote counted all that it had.
- **The list of holders cannot be trusted after a vote of all three,** since a held grant may be lost while its node's lease still runs. And the doubt must be in the log, or a second failover forgets it.
- **A node that saw a lost batch cannot be expired at once.** It may not have heard, and its lease still runs.
- **A grant alone can show a lost batch.** Without rule 4 the next holder's claim is accepted while its predecessor is still about to resend.

## Options that were not chosen

| Option | Why not |
|---|---|
| Pass on once the active alone has the batch | One server's death would undo what nodes had seen, and their sections would throw. The model catches it. It gained nothing with 25 threads |
| Nodes tell the mirrors of their grants | A grant could be used only after the node's own round trip to a mirror, which comes after the grant's journey and cannot ride with the batch. Voters would also have to merge their lists. This is reasoning: it has not been built or timed |
| A stream of grants beside the log | The longest log and the longest stream could be on different voters |

## Left open

- What the list costs. `booking` has 0.29 grants a request, and a peak has over a million grants out, which every server would keep and every snapshot hold. A snapshot could leave the list out, if loading one counted as doubt.
- Read locks, and a return that rides behind a batch on one of several stripes. The model has neither.
- Unlocked readers on a node whose copy is ahead of the save. They must wait, or read the version before.
