# Two mirrors, and how views change

## The problem

A release must survive the loss of a server, and service must go on without an operator. With one
mirror, neither server can tell a dead peer from a cut cable, and a promoted mirror that is alone
cannot hold a change twice. So a stripe has three servers, and a record is saved on the active and
the faster mirror.

Servers also come back with empty or old disks. Such a server has forgotten votes and records, which
ordinary consensus assumes never happens. So a restarted server counts for nothing until both others
have answered it and it has caught up. The price is that one server down and another restarted means
no service, and that a cold start needs all three.

## Choices

These were reasoned, not measured against each other.

- **Markers in place of log transfer.** In Viewstamped Replication the new leader fetches the best log,
  and a mirror swaps its log whole. Here only a server whose log ranks highest can win, and it opens
  its view with a marker, as in Raft. "Holds the view's whole starting log" is then just "has the
  marker", and no log is ever staged beside another.
- **Heartbeats in place of a pre-vote.** Each server already says whether it hears an active, and where
  its log ends. That tells a candidate whether it can win, and which server should stand first.
- **No process numbers.** A counter on disk rolls back with the disk, and random numbers have no
  order. One link to each peer, believed only after a round trip, shuts out earlier processes.
- **Whole disks are counted.** With only "all three vote", two empty disks and a lagging survivor would
  elect it and lose records in silence. A flag on disk makes that wait for an operator.

## What went wrong

- The first rule for standing at once looked only at peers that had already missed the active. An
  active that yielded for lack of nodes was replaced by the mirror that had none either: 2.0 s of
  simulated time to reach the right server. A server now stands at once only if all its peers are adrift.
- A server could be elected, and so be in good standing, before it had read its damaged snapshot.
  Wiping another disk just then stopped the stripe. One seed in 50,000 found it (39354). A server now
  reads its snapshot before it stands.

After both, 100,000 seeds passed, with 113 million saved records, 14 million faults and 833,936 bad
disks, in 42 minutes of CPU.

## Can the checks fail?

Each rule was broken in turn in a copy of the code. The count is of failing seeds among 1,000.

| Broken rule | Seeds | Caught by a named test |
|---|---|---|
| Two votes of any standing win | 741 | yes |
| Old state is deleted before a snapshot is fetched | 475 | yes |
| No wait for a mirror | 283 | yes |
| A restarted server trusts its disk | 262 | yes |
| The active does not wait for its own force | 13 | yes |
| A mirror confirms before its force | 13 | yes |
| The longest log wins | 12 | yes |
| A log ranks by the last view voted in | 5 of 100 | only after a story was tightened |
| Caught up at the saved position, not the end | 2 | yes |
| One answer is enough | 0 | yes |
| An answer counts whatever its standing | 0 | yes |
| Records are saved before the marker | 0 | only after a story was added |
| A start does not force what it finds | 0 | only after a story was added |
| A block does not name the view before it | 0 | no; a unit test was added |

The wrong guess was that random faults would reach every rule. Five were out of their reach at 1,000
seeds, and rest on the named tests.

## Failover time

Three replicas ran in one JVM, on loopback and one shared disk, under 400,000 records/s. The time is
from closing the active's connections to the next active serving. Twelve failovers with both mirrors
given 2 s to settle took 3 to 22 ms, except one of 814 ms, when other work had the 32-core machine's
load at 82. Two failovers just after a mirror had reached good standing took 80 and 92 ms, probably
because it was still behind.
