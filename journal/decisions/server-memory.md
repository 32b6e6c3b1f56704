# One setting for a server's memory

## The problem

An operator had to set `-Xmx`, `-XX:MaxDirectMemorySize` and the capacity so that they agreed. Servers'
young collections also stop every caller.

## Who chooses the options

| Option | Verdict |
|---|---|
| The script runs a short JVM that reads the settings and prints the options | Chosen. `up` calls the same code |
| The script reads the capacity itself | It would repeat the rules for flags, variables and files |
| The server starts a second JVM | Two processes, so signals and process ids would need relaying |
| Count the index within the capacity | A store that is nearly full would be full after an upgrade |

The heap's limit is never below the JVM's own default, so stored data that opened before still opens.

## The collector

`booking` on an idle 32-core machine, with three servers on 8 cores. One run each, of about 75 s with its loading.

| Options | Pauses on each server | Longest, ms |
|---|---|---|
| The JVM's defaults | 13 to 18 | 132 to 169 |
| A young generation of 2 GB, and `MaxTenuringThreshold=1` (two runs) | 9 to 11 | 19 to 39 |
| The same, pre-touched, with other compiler options | 9 to 11 | 17 to 26 |

Pre-touching was left out. Its gain is mostly in the first collection, and an idle cluster from `up` would take 9 GB.

## What is left on the active's thread

A profile of plain `booking` on a loaded machine, of 817 samples. As [before](server-speed.md), no one item stands out.

| Work | Share |
|---|---|
| Granting locks, with their copies | 21%, of which whole sessions are 14% |
| Changing objects | 15% |
| Writing and reading sockets, and waking the writers | 16% |
| Invalidations, histories and results | 9% |
| Loading what batches will change | 8% |

## Bytes

Of 1,211 bytes a request, 1,052 go from the active to nodes, 94 to the two mirrors, and 65 from nodes.
One request in ten is for another node's session of 10 KB, and reads all of it. Nearly all of those travel
whole, since 875 MB of other nodes' sessions do not fit in a cache of 512 MB that holds the node's own.

So the target of 700 bytes needs half of those sessions to be cached, or smaller. Coding their letters in
4.7 bits would give about 850, at the cost of the active's time, and would suit only this data. Shorter
log records would save about 15. Neither was built.
