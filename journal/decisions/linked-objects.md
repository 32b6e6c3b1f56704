# A hot lock's grant brings what others have just linked

## The problem

A grant refreshed only the objects that the node asked for, and a node cannot ask for an object that it has never heard of. The benchmark `hot` changes
only numbers, and hid that. We traced a section as people write it: under a session's lock it takes a train's, puts a new record in a `HashMap` of holds,
and appends one to a short list. It made 1.1 to 1.4 fetches under the train's lock, each a round trip. Its body took over 800 µs, so the limit of 5 ms ended a turn after 2 to 4 of 25 threads.

## The design

`LinkedObjects` walks from each object that a grant brings up to date, and sends what is newer than the node's version of that object and not yet followed.
These are ordinary copies ahead of the grant, so no rule or level changes, and older nodes gain too.

| Question | Chosen | Not chosen |
|---|---|---|
| Which objects? | Those that are newer than the node's version of what leads to them | All that the node lacks, as a first trial did. For a large map that is 512 old entries with every grant. The price: an old, unchanged object that is newly linked still costs one fetch |
| Where are they? | In the patch, if there is one. Else in the body's first 2,048 references | The body alone misses the end of a long list |
| What is hot? | An object that four grants have refreshed, in a table of 1,024 where rivals cool one another | A lock with a queue: two nodes that take turns have none. Every grant: each visit to a session would pay for a walk |
| Are they read? | Withhold them until a node fetches one, send them for 64 grants, and withhold them again | The node could say so, but that needs a message and a level |
| Learnt for what? | Each changed object, so a map of holds is carried and a log beside it is not | Each lock |

So one grant in 65 costs a round trip, whose answer brings the rest. If a holder reads just one of 200 new objects, it gets them all.

## What it gained

Three nodes of 25 threads on two cores, with the servers on two more, on a busy machine. The runs took turns, each after 30 s of warm-up.

| | Requests/s | Worst node's p99, ms |
|---|---|---|
| 0175f87e | 457; 833 | 345; 471 |
| With linked objects | 3,090; 2,407 | 107; 143 |
| With [cheaper turns](cheap-turns.md) too | 4,149; 4,015 | 54; 57 |

The second row also has that entry's two small changes, which it could not switch off: no stream at a release, and a shorter search of a thread's dependencies.
In a trace, fetches under the lock fell from 2.4 in a turn of 1.7 sections to under 0.05 in a turn of 24. The grant's frame grew from 0.4 to 7 KB, and taking it in from 180 to 320 µs.
About a quarter of a node's time on messages now goes to decoding those copies. In a short run of `shop` on three nodes, the walks took 1% of the servers' time, most of it to withhold.
