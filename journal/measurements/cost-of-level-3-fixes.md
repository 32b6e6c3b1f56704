# What the fixes after 034860e4 cost

Old and new took turns on a quiet machine of 32 EPYC cores, with `--server-cpus 0-7 --node-cpus 8-19` and 8 nodes. Each cell has three runs. Every audit passed.

## At first, `booking` lost a sixth

`booking --threads 64 --rate 75000,0 --seconds 10 --warm-up 36`, and `hot` with 16 s of warm-up.

| | 034860e4 | 58b75395 |
|---|---|---|
| `booking`, closed loop, thousands a second | 131 / 153 / 151 | 119 / 126 / 125 |
| Its node CPU, µs | 71 / 64 / 59 | 81 / 78 / 75 |
| Its bytes a request | 1,280 / 1,281 / 1,281 | 1,312 / 1,308 / 1,307 |
| p99 at 75,000 a second, ms | 36 / 9.6 / 7.1 | 16 / 18 / 10.4 |
| `hot --in-place 100`, a second | 3,902 / 3,615 / 4,273 | 3,608 / 3,030 / 4,221 |
| `hot`, thousands a second | 53 / 53 / 58 | 50 / 59 / 54 |

A profile of two small nodes on a busy machine showed no difference in all, and so could not rank the causes. It did show these:

| Cause | Share of a node's samples | Change |
|---|---|---|
| Each block that calls a library noted set-off work by building streams | 1.8% | A plain store, and a loop only for tasks |
| Each decoded string looked at a filter of literals of 64 KB | 0.9%, and more misses in the cache elsewhere | The filter starts at 512 bytes, and grows with the literals |
| Returns and grants repeated all of a lock's silent blocks | 0.1%, and the 30 bytes | Only new ones, with old ones summed up |

The three changes were timed only together, with other work that had landed meanwhile. `booking --threads 64 --seconds 12 --warm-up 40`, under a profiler:

| | 034860e4 | With "Take back what three fixes cost a booking" |
|---|---|---|
| Closed loop, thousands a second | 151 / 147 / 145 | 147 / 131 / 148 |
| Node CPU, µs | 63 / 63 / 63 | 63 / 68 / 60 |
| Bytes a request | 1,286 / 1,281 / 1,284 | 1,291 / 1,292 / 1,291 |
| Median young pause, ms | 18 / 15 / 15 | 24 / 25 / 22 |

The longer pauses are not explained. A lead: each lock with a silent block now keeps the `Exposures` of its last grant, a new object in an old one.

## With all the fixes

Closed loops, on a noisier machine: its processors waited 24 / 14 / 3 s for their host in the old runs, and 215 / 11 / 0.4 s in the new. `booking` had 32 s of warm-up, and `hot` 16.

| | 034860e4 | 25a1d9ff |
|---|---|---|
| `booking --threads 64`, thousands a second | 136 / 119 / 150 | 64 / 130 / 130 |
| Its node CPU, µs | 69 / 82 / 63 | 102 / 82 / 67 |
| Its median young pause, ms | 35 / 25 / 21 | 39 / 55 / 29 |
| `hot --in-place 100`, a second | 3,775 / 3,351 / 4,314 | 2,700 / 2,995 / 3,827 |

The moving lock was slower in all six pairs on this page, by 1 to 28%. Its cause was not looked for.

## Not mended

A block with a volatile write took 166 and 267 µs of its thread's CPU, against 103 and 167, in two pairs on a busy machine. The likely cause is the walk of the stack that decides whether the write may wait.

## The simulator

5,000 fresh seeds passed at a5179c1a: 1,200 from 771000000 and 500 from 1772000000000 on one stripe; 600 from 772000000 and 1,000 from 1771000000000 on 2 to 4; 500 from 2771000000000 and 1,200 from 3771000000000 on 1 to 3.
So did 5,000 more at 25a1d9ff: 1,000 from 881000000 and 2,000 from 1882000000000 on one stripe; 1,400 from 1881000000000 on 2 to 4; 600 from 3881000000000 on 1 to 3.
A rolling upgrade from 034860e4 to a5179c1a, under load and with a way back, lost nothing on one stripe or on three. On three, 196 requests finished in about 40 s around `--finish`, on shared cores and with no control.
Their hot section logs and takes other stripes' locks, and so no longer ships.

A rolling upgrade from 034860e4's jars to b4d5d142 ran under load from old and new nodes, on three stripes and on one. In each, a machine's servers were killed three times before the level rose and three times after: once straight after it, and once with a node paused.
All 46,210 and 47,482 acknowledged calls were there once, and none threw. The slowest took about 4 s, on four overloaded cores, as did one before any server was upgraded.
