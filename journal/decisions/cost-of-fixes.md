# What the fixes since 45bfa442 cost

Each benchmark ran three times on each commit, in turn, on one virtual machine with 32 cores.

## Printing in the lock's order

`./oneheap bench hot --seconds 8 --warm-up 10 --sessions 10000`, with the options below. Each figure is one run's requests in its third second. The nodes were still compiling, so only the ratios count.

| Options | 45bfa442 | 99fc5076 |
|---|---|---|
| `--logging 100` | 45,425; 43,469; 49,601 | 15,104; 16,517; 18,927 |
| `--logging 10` | 43,309; 45,142; 54,970 | 31,890; 42,959; 38,302 |
| `--logging 100 --stripes 4` | 39,912; 43,762; 47,156 | 15,511; 16,585; 16,807 |

A hot lock whose sections all log serves just over a third of what it did. The likely causes were not timed apart: callers wake one another in turn, and the holder's own sections run in place.

## The other fixes on the request's path

`./oneheap bench WORKLOAD --seconds 5 --warm-up 8 --sessions 5000 --nodes 4`. Each figure is one run's mean of requests a second.

| Workload | 45bfa442 | cc129fba |
|---|---|---|
| `booking` | 54,122; 61,623; 62,743 | 46,766; 54,941; 62,790 |
| `booking --stripes 4` | 17,827; 26,141; 24,444 | 17,168; 21,652; 26,834 |
| `hot` | 30,245; 34,066; 35,918 | 34,688; 33,016; 35,940 |
| `web` | Cut off; 17,390; 23,043 | Cut off; cut off; 21,965 |

The medians of `booking` are 11% lower, and the ranges overlap. The machine's host was busy in the first two rounds, where a time limit cut off three runs of `web`. In the third, quiet round the two commits are level. So these runs neither show a cost nor rule out one of that size.
Every run that ended passed its audit. Caches, tasks, the agent's start, and commits after cc129fba have not been timed.

## Logins, signals, renderings and level 2

`./oneheap bench WORKLOAD --seconds 6 --warm-up 8 --sessions 5000 --nodes 4`, in requests a second. Every run exited with 0.

| Workload | 1603304d | 74d8b656 |
|---|---|---|
| `booking` | 59,437; 64,565; 58,219 | 62,693; 65,623; 64,425 |
| `hot` | 36,312; 36,579; 35,151 | 21,194; 38,549; 37,294 |
| `hot --logging 100` | 10,623; 10,372; 10,137 | 10,238; 10,001; 9,394 |
| `web` | 20,379; 24,151; 22,267 | 21,645; 19,556; 21,840 |

The medians are within 9%. The one slow run of `hot` is unexplained. 74d8b656 still had the check of 3f549f89. Caches and JSON renderings were not timed by themselves.

## Paused moments, guarded fields, slow requests and the walk of renderings

The same command, with the two commits run in turn.

| Workload | a344584b | 4fc822ab |
|---|---|---|
| `booking` | 54,939; 65,931; 62,042 | 55,692; 58,807; 58,212 |
| `hot` | 34,450; 38,833; 20,464 | 32,272; 34,202; 34,634 |
| `web` | 20,340; 20,750; 21,229 | 20,785; 21,752; 19,601 |

The median of `booking` is 6% lower, and its nodes spent 5% more time on a request. The ranges overlap. The others are level. 4fc822ab still had the check of 44777fa8.
A miss of a Spring cache takes two more lock round trips, which no workload times. In one run on a loaded machine, two nodes that kept missing the same 20 keys made 501 and 2,340 misses in 5 s, against about 400,000 each in 45bfa442. A miss also waited for a paused node. [cache-miss-collapses](../bugs/cache-miss-collapses.md) has the fix. Nor were read-write locks or walks timed.

## Null markers, arrays' weights and wrapped buffers

Three runs of each commit in turn, of 5 s after a warm-up of 7 s.

| Workload | 8df7882e | 2f633fa2 |
|---|---|---|
| `booking`, a node's µs for a request | 151; 183; 221 | 163; 198; 221 |
| `hot`, requests a second | 36,506; 36,517; 31,370 | 36,173; 35,783; 30,516 |
| `web`, requests a second | 19,020; 16,600; 17,076 | 21,341; 15,151; 19,024 |

`hot` is 1 to 3% lower in each pair, and `booking` takes up to 9% more of a node's time. Its rates were cut from the output. The machine slowed by more than either from run to run.
