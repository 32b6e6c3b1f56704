# Garbage beside a node that keeps crashing

## The problem

One node made 3 MB of garbage a second in a store of 300 MB, and an idle one was killed every 11 s. The store was full in two minutes.
Each cycle waited out a grace of 30 s. A node caches its own garbage until a cycle tells it to let go, so only the cycle after that frees it.
Garbage lasted for three graces or more.

| Option | Judgement |
|---|---|
| Cut the grace short when room is short | It breaks the promise to a paused node |
| No grace for a node whose connection was closed | A router can close the connection of a node that lives |
| Keep several cycles' doubts, and condemn each a grace later | The least garbage, but the store has one set of doubts |
| Start a held-up cycle over once the live nodes have been told to let go (chosen) | A few lines, and garbage lasts for two graces |

With that, the highest reading of the store was 237 MB, and no write was refused.

A node that always died before it could report started the grace again each time, for ever. One that joins with nothing while reports
are gathered now adds no grace to that cycle. My first version did not ask it for a report at all. That hung 4 of 600 simulated runs,
because a node ends its reports to the stripes together.

Nodes that die less than a lease apart, each before it reports, still hold a cycle up.
