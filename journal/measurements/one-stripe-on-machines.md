# One stripe on real machines

The question: how much can one stripe carry when its 200 nodes are on other machines, and what stops
it? The customer's peak is 136,000 requests a second, and the target is twice that.

## Method

Commit `81a21c3`. Three servers, each on its own 8-core AMD EPYC virtual machine, started with
`oneheap server`. 25 more such machines ran 8 nodes each, through `oneheap bench-worker`.

```
./oneheap bench booking --servers ... --listen ... --nodes 200 --sessions 200000 --threads 16 \
    --warm-up 50 --seconds 6 --rate 10000,25000,50000,75000,100000,125000,150000,200000,0
```

The machines' packets pass through a tunnel, a single thread on each machine's own cores. So this
network is much slower than a data centre's, and it slows further under load. Processors differ
between machines. Each figure is from one run. Every audit passed, and no request threw.

## Latency against load

`booking`, 200 nodes. Latencies are in ms.

| offered a second | `@Delegated`: served | p50 | p99 | plain: served | p50 | p99 |
|---|---|---|---|---|---|---|
| 5,000 | | | | 4,999 | 2.9 | 17 |
| 10,000 | 9,993 | 3.6 | 16 | 9,995 | 3.0 | 10.2 |
| 25,000 | 24,974 | 6.8 | 28 | 24,956 | 6.0 | 186 |
| 50,000 | 49,871 | 13 | 52 | 48,427 | 13 | 1,417 |
| 75,000 | 74,660 | 24 | 134 | 57,020 | 594 | misses |
| 100,000 | 98,949 | 45 | 475 | | | |
| 125,000 | 116,904 | 264 | 963 | | | |
| 150,000 | 132,156 | 481 | 1,212 | | | |
| 200,000 | 132,794 | 1,458 | misses | | | |
| closed loop | 130,193 | 21 | 108 | 63,637 | 10 | 1,475 |

One stripe saturates at 132,000 requests a second, and serves no less when offered half as much
again. At no load is its p99 within 10 ms here. A request puts about 1,170 bytes on all links.

## What limits it

- **Packets at the active, not requests.** From 100,000 a second, the tunnel's thread on the active
  was 95 to 98% busy, and the active's own core thread 83 to 89%. Mirrors used a third of a core.
- **The network's own delay.** During the plain run, a bare TCP round trip to the active took 1.6 ms
  at 10,000 requests a second, 3.0 ms at 25,000 and 6 ms at 50,000. A `change` needs two in a row,
  node to active and active to mirror, and took 3.7, 7.0 and 13 ms at those rates. So that delay
  explains nearly all of the median. A seat step away from home takes nearly four times as long, and sets the p99.
- **Few requests share a frame.** At 130,000 a second each of 200 nodes makes 650, so nearly every
  message travels alone. To test that, the same machines ran one node of 128 threads each, with a 4 GB heap:

| offered a second, 25 nodes | served | p50 | p99 | servers' CPU, µs a request |
|---|---|---|---|---|
| 25,000 | 24,977 | 5.2 | 20 | 60 |
| 50,000 | 49,940 | 6.5 | 25 | 31 |
| 100,000 | 99,835 | 8.4 | 36 | 18 |
| 150,000 | 149,175 | 11 | 65 | 14 |
| 200,000 | 199,279 | 14 | 103 | 11 |
| closed loop | 249,182 | 12 | 47 | 9, against 16 with 200 nodes |

So the stripe does nearly twice the work when it comes in fewer packets. More stripes divide the
packets among more actives, which is what this limit needs.

- **The plain seat step** breaks down between 10,000 and 25,000 a second. The busiest seat map gets
  1.2% of all requests, 300 a second at 25,000, and nearly each from another node. A lock moves only
  about 260 times a second here (see below).

## One hot lock

`hot`, 200 nodes of 8 threads.

| | offered a second | served | p50 | p99 |
|---|---|---|---|---|
| `@Delegated` | 10,000 | 9,991 | 4.8 | 7.3 |
| | 25,000 | 24,967 | 7.5 | 12 |
| | 50,000 | 49,859 | 12 | 18 |
| | 75,000 | 74,804 | 15 | 23 |
| | closed loop | 191,951 | 8.1 | 13 |
| plain | 2,000 | 1,840 | 391 | 786 |
| | closed loop | 2,064 | 770 | 819 |

A delegated lock never moved, and served 93 times as much. Its closed loop has lower latency than
its open loop at a quarter of the rate, probably because each node's 8 calls then travel together.
A plain lock moved 264 times a second, once in 3.8 ms: two round trips.

## With shipping

The same layout, with plain code, 16 threads a node and 8 s at each rate. Every audit passed. `booking` had 60 s of warm-up,
and ran at 30d84c72 and then at 35cacc6e.

| offered a second | 10,000 | 20,000 | 30,000 | 40,000 |
|---|---|---|---|---|
| p99, ms | 8.4; 8.2 | 13.6; 16.2 | 25.3; 20.9 | 32.5; 32.3 |

The closed loop served 130,957 and 127,781 a second, twice what the moving lock did, at 1.4 KB a request. A change's median,
two round trips, rose from 3.3 ms at 10,000 a second to 7.9 at 30,000. So round trips under load set the tail.

`hot` ran once at 35cacc6e, after 40 s of warm-up. Its p99 was 9.0 ms at 25,000 a second and 128.5 at 50,000. The closed loop
served 252,681 with a p99 of 34 ms, and a smallest share of 0.94.

The active changed once or twice in each run. In the first that was during loading, for a slow disk. When it did in the others
was not recorded.

## Not measured

The full size of 3 million sessions, `day`, faults, and a network without the tunnel.
