# Timings of operations

Each is from a commit older than the present code.

## Switchover

The role moves in 10 to 30 ms. Callers wait longer: nodes declare their locks and fetch their copies
again, and the first time, both sides run that code uncompiled.

| `bench booking --fault switchover`, 100,000 sessions | Slowest request, with the backlog |
|---|---|
| `--rate 25000 --threads 64`, to a server that has never been active | 289, 336 and 457 ms |
| The same, to one that has, with `oneheap switchover --to` | 156 and 182 ms |
| `--rate 5000 --threads 64`, to one that has not | 401 and 432 ms |
| `--threads 32`, at 110,000 requests a second, to one that has not | 471 ms, then half the rate for 3 s or more |

These are from a release with data format 3 or earlier, on a 32-core virtual machine that other work kept at a load of 60 to 90. No call failed.

## Backup

Under `bench booking --rate 25000`, a heap of 1 GB took 8 s to back up onto the servers' own
disk. The slowest request meanwhile took 164 ms, on the same busy machine.

## A backup that follows

Each is one run. The servers, the nodes and the follower shared three cores and one disk of a busy virtual machine.

| What | Result |
|---|---|
| Lag on an idle heap | Under 0.4 s |
| Lag during `bench booking`, whose loading wrote about 19 MB of log a second | Under 0.5 s |
| Lag at 34,000 saves a second, which was all that those cores could do | Under 0.5 s |
| Saves a second with the follower, and with it paused | 34,000 and 33,600 |
| Lag as an active is killed; as one freezes | Under 0.6 s; up to 1.5 s |
| With 1 GB: the first copy; `verify` of 1.9 GB | 10 s; 3 s |
| With 1 GB: `restore`, half of it from the log; then until three servers are in step | 10 s; 26 s |

## Resizing

A heap of 976 MiB went from one stripe to four in 38 s, and on to two in 36 s, by `oneheap resize`. The slowest request took 225 ms.
That was with one server in each stripe, two nodes and `-XX:TieredStopAtLevel=1`, all on four cores.

## TLS

```sh
./oneheap bench booking --threads 64 --seconds 8 --warm-up 20 --seed 1 --server-cpus=0-7 --node-cpus=8-19 [--tls]
```

Five runs of each, alternately, of a release with data format 3 or earlier, on JDK 17 and a 32-core AMD EPYC that was heavily loaded with other work. Medians, with ranges:

| | Requests a second | Servers' CPU a request | Nodes' CPU a request |
|---|---|---|---|
| Plain text | 153,000 (105,000 to 178,000) | 16.7 µs (15.0 to 19.5) | 55 µs (48 to 57) |
| TLS | 132,000 (92,000 to 169,000) | 19.6 µs (15.9 to 21.4) | 55 µs (50 to 67) |

The medians differ by 14% and the best runs by 5%. Runs differ more than that, so measure on a quiet machine of your own.

The agent bundles no library for TLS. `Heap.connect()` takes about 0.5 s with it and 0.3 s without (medians of five).
