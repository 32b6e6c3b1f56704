# Check-ins that name their copies later

## The problem

At 200 nodes, 3 million sessions and eight stripes, a traced run showed where a failover's 2.1 s went. A mirror served 0.1 s after the kill.
Half of the nodes were welcomed after 1.15 s, since the new active's one thread read 40 MB of check-ins.

| In those check-ins | Count | The active's time, ms |
|---|---|---|
| Runs of copies | 1,700,000 | 470 |
| Read grants | 750,000 | 260 |
| Write grants | 410,000 | 125 |

Each node also walked its cache three times under its mutex, to hide, name and show its copies, for 25 to 140 ms each. That stopped its work on every stripe.
Cutting check-ins to 256 runs and read grants halved the median wait, but the last welcome still took 1.4 s.

`CrowdFailover` shows the same on one machine, with hundreds of real nodes in one JVM.

## What a node may do with a copy that the active has not heard of

| Option | Verdict |
|---|---|
| Recheck each copy at its first use, and name the rest meanwhile | Not built. A recheck costs the active [more than a request](failing-over-at-speed.md), just when it has a backlog. Every read would also need to know which connection its copy is from |
| Tell every node of every change until it has named its copies | Not built. For 200 nodes and 70,000 changes a second that is 100 MB/s, and the two grow together |
| Send the runs with no covers, straight from the node's table of ids | Not built. It spares the node's walk, and leaves the active its millions of inserts |
| **Send a Bloom filter, and tell the node of every change that passes it until it has named its copies** | Chosen |

[Keeping copies](keeping-copies.md) had turned a filter down, since every later change would test 200 of them. That holds only if the filters stay. Here they last for the second or two of naming.

- The filter has 12 to 24 bits for each run, so 16 KB for such a node. It comes from one pass over an array of ids, which touches no handle.
- One rule keeps it right: until the last name, the node follows whatever passes. So invalidations, the answer to a drop, and the ends of covers and of calm all reach it.
- The active notes what it has invalidated for each such node. Otherwise a hot object would be invalidated on 200 nodes at each change, and a name that crossed its invalidation would be followed.
- The active asks for the names, about 4,096 runs at each tick, which is a fifth of its time. Nodes that paced themselves could not know that 199 others are sending.
  A node's slices start at 4 handles and double to 8,192. That also gives the simulator's small caches several slices.

**What it costs:** covers and calm cannot count before they are named, since the active would not check them. The node gives up its limit until its last slice, so reads on that stripe wait for a catch-up meanwhile.
That is one round trip, which the node's threads share, and no work in the store.

## Hiding with no walk

A flag on the stripe now stops reads, and the handles stay open. A thread in a section or a moment may have noted the stripe as good, so the engine clears those notes at once and at each tick.
A load of the flag in every read was the alternative, on the node's hottest path. A lapsed lease still closes every handle.

## The claims stay

With the copies gone, the active spent about 130 ms on 1,125,000 claims, or 115 ns each. Nearly half of that is the index of holders, whose inserts already overlap their cache misses. These were worked through, and not built.

| Option | Why not |
|---|---|
| Give up idle read grants | It saves two thirds of that, once. But each node then pays a round trip for each of its keys, and the active 750,000 grants at ten times the cost of a claim or more |
| Claim them after the welcome, in slices | A lock [that is listed](held-records.md) for a node waits for its last claim. So visitors' keys and hot locks would wait longer than they do now |
| One message for many claims | Decoding is a fifth of the time. The bytes would fall by a third, since tokens must stay |

### Cheaper claims

On many machines the check-ins [still took 1.3 s](../measurements/four-stripes-at-the-peak.md). In a profile of `CrowdFailover`'s new active, claims were 74 of its main thread's 127 samples until the last welcome, and the index 34 of those.

Two claims in three are read grants of map keys, and only a writer of that key needs to find them. So they go into their node's own table at once, and into the index later: 512 at each tick, once no node is missing.
A question about all of a bucket's holders first looks into the table of each node that has such claims left. No rule of the protocol changes, and no answer does.

A driver checked in 200 nodes with 3,750 read and 2,050 write grants each, through seven failovers in one JVM. The figures are one thread's processor time in ms, with the driver's own encoding. Each pair is two runs on a busy machine.

| | The first, in cold code | Median of the last four | The 17 s after those |
|---|---|---|---|
| Before | 697, 819 | 367, 282 | 261, 223 |
| Only tables sized from the log's list, and no search for unclaimed grants in a node that had none | 759, 703 | 350, 278 | 272, 220 |
| Only the later index | 632, 513 | 216, 160 | 481, 370 |
| Both | 526, 552 | 185, 139 | 484, 399 |

So the check-ins take half the time, and a little more than was saved is spent later, at about 1% of the thread. The sizing alone is within the noise.
`CrowdFailover` on four cores showed no gain: its last node waited 1.0 s before and 1.5 s after, in one run each. There the nodes, the compilers and a mirror's unfinished warm-up filled the cores, and the index fell to 17 samples of 126.

Three more rounds on those cores, in turn, did show a gain in the new active's work. The clock cannot tell the code before from the code after.

| 40 nodes, on a busy machine | Its main thread's processor time in the 2 s after the kill, ms | In 4.5 s | The last node had its own locks after, ms |
|---|---|---|---|
| 7fb22c338 | 1,095, 930, 955 | 1,800, 1,742, 2,264 | 943, 947, 1,436 |
| badd0a54a, with every claim indexed at once | 936, 1,001, 955 | 1,706, 2,218, 2,211 | 1,085, 1,329, 1,263 |
| badd0a54a | 812, 892, 823 | 1,684, 1,661, 2,026 | 1,006, 1,086, 1,025 |

So the later index saves about 120 ms by itself, and stays. While a node is missing nothing is indexed, and each writer of a key looks into every node's table. That cost was not measured.

A mirror's warm-up claimed no read grant, so its compiled code knew only the rarer kind of claim. Its check-ins now have idle claims too. After that warm-up, the driver's first failover took 216 and 229 ms, against 241 and 254.

What is left is about 125 ns a claim: 37% for the index of write grants, 16% for the node's table, and 15% for decoding. The floor is about 20 ns, for decoding and one store in the processor's cache.

| Not built | Why not |
|---|---|
| Welcome a node first, and let the log's list stand for its idle claims until they come | The active's work is the same, only later, and it then has a backlog too. A visitor's lock would wait for the node's last slice, or need a new question. The node would have to claim a lock before any other word about it, and a claim could cross a grant or a return. That is a new rule for two holders to slip through, and needs a model |
| Index every claim later | Each request for a session would then look into 200 tables |

## What it gained

**The target of 0.3 s is missed.** These are `CrowdFailover`'s times from the kill until a node could use its own locks again, in ms. The totals of grants and copies are the same in both tables.

| 200 nodes on 24 quiet cores, servers on 8; three runs each, in turn | First node | Median | Last |
|---|---|---|---|
| 8a585d9e5 | 546, 452, 439 | 1,195, 1,026, 922 | 1,210, 1,038, 929 |
| 78b207b5e, which also has the mirrors' list of holders | 376, 472, 401 | 859, 1,107, 524 | 1,191, 1,306, 829 |

| 40 nodes and the servers on four cores of a busy machine; not in turn | Median |
|---|---|
| Before | 1,769, 1,285, 1,315 |
| This change alone | 832, 1,519, 775 |
| With the list of holders | 1,036 |

Runs while other work starved those cores are left out: both commits took over 2 s, and one run was 11 s behind before its fault.

So the median fell in most runs, and at 200 nodes the last node gained nothing. Profiles of the small rig show less work ahead of the welcomes. The active's check-ins fell from about 500 ms to 160,
and the nodes' walks from about 2.6 s in all to between 0.55 and 1.1. The filter and the flag were not timed apart. Where the rest of the time goes at 200 nodes was not found. These are the suspects:

- Code that runs only at a failover is not compiled, on the node or on the active. The rig's nodes share one JVM, so they also contend for its profiling counters, which real nodes would not.
- Nearly all of the rig's write grants are of its nodes' own new objects, and each such claim must be listed again.
- The first nodes' names, and the new active's fresh list of holders, compete with the last nodes' claims.

A cut-off active, and the wait for covers on several stripes, were not timed.

## One stripe's stall stops the others

Threads fill up with requests that need the absent stripe, 40% of them in unlocked reads of calm fares. At 685 requests a second, a node's 64 threads last about a third of a second.
So the shorter stall is most of the cure. The study also listed four waits that cost a fifth of the mean.

| Wait | What was done |
|---|---|
| A fare's read in an outage | Nothing. The promise `refusing` stalls reads at once when the link closes, and calm would have to last a second, at its writer's cost |
| A free count is fetched, 11% of all time | Nothing. Its seat map changes a hundred times between two reads on one node, so pushing it would send a hundred times the messages |
| An away session's key and lock, 12% | Nothing. A guess already sends them together. The second round trip is the recall from its home |
| A calm fare's catch-up, 5% | Not built. A node hears from one of eight stripes every 12 ms, so by arithmetic 19% of gaps pass calm's 20 ms, as was seen. 40 ms would leave 4%, and so do four stripes, with no cost to writers |
| A creator fetches its own 12 parts one by one, in 79% of the calls of over 1 s | A miss under a lock now asks for all the evicted parts that were made with its object. In the simulator eight fetches became one. That eviction was the cause at full size is inferred |

A creator still has to ask for its new session's lock.
