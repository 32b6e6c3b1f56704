# The main job and its target

## The problem
"150,000 lock acquisitions a second" can be met by taking a cached lock in a loop, which sends
nothing. A headline needed a job in which the customer's three costs all appear: sessions that are
large, changes that must be saved, and a few locks that every node wants.

## Candidates
| job | why not the headline |
|---|---|
| one hot lock | It measures hand-offs only. It stays as `hot`. |
| reads of cached objects | They never reach a server. |
| failover time | It is a limit to keep under load, so it needs a load first. It is `--fault`. |
| **a booking request** | Chosen: lock a 10 KB session, read it all, change three fields, sometimes take a seat. |

The number is requests a second with p99 at most 10 ms. Throughput alone rewards queueing: Hazelcast
with locks went from about 29,000 to 42,151 acquisitions/s only by letting p99 rise to 697 ms.

## The target
Before any of OneHeap was written, the same job was run on what a user would pick today: one Xeon
VM, 8 cores for servers, 12 for 8 client JVMs, 100,000 sessions, closed loop, three runs of 15 s.
A request is 1.1 acquisitions.

| system | acquisitions/s at p99 <= 10 ms | KB a request |
|---|---|---|
| Hazelcast 5.7.0, lock/get/set/unlock | 29,085 / 29,599 / 28,773 | 26.3 |
| Ignite 2.18.0, pessimistic transaction | 35,672 / 36,217 / 36,409 | 25.7 |
| Coherence CE 25.03.2 | 25,534 / 25,723 / 27,393 | 26.2 |
| Valkey 9.1.0 with Redisson's lock | 20,786 / 20,859 / 20,367 | 12.9 |
| Valkey hand-tuned, 6 primaries and 6 replicas | 77,320 / 75,201 / 79,480 | 11.2 |
| Valkey hand-tuned, 1 and 1, forcing to disk | 2,708 / 2,134 / 2,478 | 11.3 |
| Hazelcast entry processors, no lock | 194,278 / 215,228 / 224,951 | 10.4 |

Only one row forces to disk, and none used a near cache. Other jobs shared the VM, so gaps under 30%
are ties. The target is twice the best row, about 400,000 requests/s, with 2 KB a request on all
links; plain `synchronized` should reach three times the best row with locks. A ratio may be claimed
only from runs side by side.

## Choices in the benchmark
- **Seats.** Those runs toggled a random seat whoever held it, so carts and seat maps could not be
  compared. With real ownership and frees at random, 100,000 sessions would want about 48,000 of the
  busiest train's 600 seats (4 a cart, 12% on that train). It would sell out, and the hottest lock
  would stop carrying writes. So each thread frees what it took, with about 2,000 seats held in all.
- **Away requests.** Those runs drew 10% of sessions from all nodes, so 8.75% were really away. Here
  10% are. A free revisits its session, so up to 0.5% of requests are away but find the lock cached.
- **The cart** is a `long[8]`. A record is an object with an identity, so a `Seat[]` would have added
  objects to the 13. The profile's fields sit in the session for the same count.
- **Counting acknowledgements.** Counters in a node's memory die with it, and a line to the driver for
  each request costs a system call. A mapped file costs two atomic adds and survives SIGKILL.
- **Auditing from new nodes.** A node that wrote a change still caches it, and would hide its loss
  on the servers.

## What went wrong
- The first `booking` run made 4,922 hand-offs for 5,880 requests a second. Creating a session does
  not take its lock, and a 5 s warm-up on a busy machine reached few of the 100,000. Each home node
  now reads its sessions once while loading, after which a run made 3,777 for 15,057.
- A run died decoding a node's histogram. HdrHistogram's self-resizing `Recorder` can be left
  undecodable when threads grow it at once: 1 of 16,356 tries with six threads, against 0 of 46,697
  with a fixed range, which it now has.
