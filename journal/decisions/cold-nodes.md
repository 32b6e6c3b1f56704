# Warming a new node

## The problem

A new node that got its whole load at once gave its customers a p99 of 7 to 9 s. The same site on a plain JVM stayed under 1 s. In a
deploy on 200 nodes, hot locks went to the new nodes too, and the others' p99 rose two to four times.

An earlier study found the node short of processor time. Weaving, linking and redefining cost the start about 3 s, and the load almost
nothing. Keeping the optimising compiler off the weaver gained nothing. A rehearsal of 400 changes took the p99 only from 8.9 to 7.1 s.
`-XX:TieredStopAtLevel=1` halved it, at a cost to a warm node that nobody measured.

## Method

`ColdStart` (e1bf889e3) runs a Spring Boot shop on two cores, JDK 17, with 4,000 sessions that an earlier node has made. From the moment that
the node is ready it offers 500 requests a second for 10 s: 45% reads, 25% changes, 17% seat maps, 8% holds and 5% logins.
The variants ran side by side on a quiet 32-core machine, each with its own servers, six times. The plain JVM ran twelve times.

## What each change gains

| | p99, ms: median (range) | p50, ms | Start, s |
|---|---|---|---|
| Plain JVM | 240 (101 to 347) | 1 | 2.7 |
| Before | 7,100 (5,453 to 8,704) | 1,295 to 3,506 | 5.3 to 5.9 |
| One short stop, alone | 6,400 (5,612 to 8,157) | 1,017 to 2,190 | 5.3 to 6.5 |
| The whole warm-up, alone | 2,800 (627 to 4,255) | 5 to 428 | 17 to 19 |
| Both, without reading real sessions | 860 (654 to 975) | 4 to 8 | 17 to 19 |
| **Both** | **450 (352 to 944)** | 3 to 9 | 16 to 18 |

By medians a new node is at 1.9 times the plain JVM. Two runs of the six were at 3.5 and 3.9 times, so the target of twice is met only narrowly.
In the last third of a run its p99 was still 16 to 77 ms, against 3 to 5.

**One short stop.** A class's first sharing must bring all threads to a safepoint, and did that with `Thread.getAllStackTraces`. On a new node,
many request threads got there at once, and each walked 200 deep stacks: 82 dumps stopped the JVM for 2.0 s in all. Now one thread
makes one stop, with no walk. Alone that is within the noise, since the node falls behind anyway. Beside the warm-up it is a factor of six.

**The warm-up.** `Rehearsal` plays 10,000 requests through the real session filter, on four threads, against a store of its own on the real servers.
Its roots are removed as they are made, so a crash leaves only garbage. It also reads up to 500 real sessions with no lock, since made-up ones never
have to be fetched and lack the application's classes. Those were an eighth of the sessions here, so some of that step's gain is a fuller cache, which a large site would not get.

It costs 11 to 12 s of the start and 22 s of processor time, and the servers about 900 requests a second meanwhile.

**The cache of woven libraries** had the class path in its key, so a jar with a version in its name missed at every deploy. Each entry is checked
against its class files anyway. The key now has the program's name without its version. In the earlier study, a hit saved 3.1 s of the start and 5.4 s of processor time. That was not measured again.

**Hot locks** are no longer moved to a node in its first 30 s, by `Newcomers`. What that gains was not measured here.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| When | With the port open, before readiness | Before the port opens, which would suit a balancer that only connects. But a liveness probe would then kill nodes that it used to spare |
| For whom | A site with 500 live sessions | Every start, which would cost each test and each developer 12 s. A setting that turns it on, which nobody would know of |
| What runs | OneHeap's own path, on stand-in requests | Requests through the real port, which would warm Tomcat too, but pass the application's filters, logs and metrics. Not built |
| How long | A count, a limit of 30 s, or the first real customer | Until the compilers are idle: on two cores they were still fully busy after 20 s |

## Wrong guesses

- That a long rehearsal would be enough. The first one, of 20 s, left the p99 at 8.2 s. The JVM's log of safepoints showed why.
- That a busy machine would do for this. With others' tests on its disk, the same code gave 1.2 s in one run and 7.4 s in others, where logins queued at the timetable's page. On a memory disk it gave 1.4 s. So a warmed node on two cores has little to spare, and slow saves may still tip it over.

## What is left

- **The other nodes' p99 during a deploy** was not measured. `ColdStart` has `-Dothers` for it.
- **A program with no Spring Boot sessions** gets no warm-up, since it has no readiness to hold back.
- **First look-ups of keys still come one by one.** Here a small map's took 2% of the request threads' time, and those of session ids 20%, which nobody can know ahead. On 200 nodes
  look-ups were 45% of a new node's first 10 s. A node that has missed a good share of a map's keys could scan it and ask for all the read grants with `Grants.request`, with no new message. But each
  later write would then recall from every node, so that needs a run with real round trips.
- The warm-up does not reach shipping, recalls or expiry.
