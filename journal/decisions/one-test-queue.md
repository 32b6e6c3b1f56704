# One queue for all tests

## The problem

CI took 1,468 s on 32 cores. It had eight stages in a row, six of which started Maven, and each waited for its slowest class.
Maven's threads and Failsafe's forks both sized themselves for the whole machine, and most system tests fail on a stall of 3 s
([flaky-tests.md](flaky-tests.md)). It also had three gaps: system tests never met the optimizing compiler, only eight classes ran on
Java 21 and 25, and a broken open case could not fail the build.

## Options

| Option | Verdict |
|---|---|
| More Failsafe forks | Not tried. The stages' tails stay, and a test can still starve another |
| Start Maven for each class | Not tried. Maven 3.8 finds a sibling module only in the same build or after `install`, and it takes seconds to start, 300 times |
| Give Failsafe a `java` that waits for free cores | Not tried. It keeps the set-up in the poms, but nothing could start the longest job first |
| **Build once, and start each class with JUnit's console launcher** | Built. Four system properties stand both in the poms and in `jobs.py` |

Each job has four cores and its own ports. `LeaseIT`'s test that fills every core runs alone at the end.

## Results

The first run shared its machine with eight other builds, at a load of about 100. All 350 jobs passed in 914 s, with 5,038 tests, and no limit was
changed. The jobs added up to 6,773 s, and the longest took 156 s.

Two more runs beside other work had no time-out. One took 1,142 s at a load of 150. The other gave a job only 500 ports,
which is too few for `PortsTest`, so the number of jobs at a time has a cap.

On a quiet machine at 770b725a, all of `.ci/run` took 929 s: 107 to build, and 821 for 363 jobs. That misses the goal of 900 s. One job failed, on a
[real race](../bugs/coroutines-swap-fates.md). More jobs at a time were not tried.

## The gaps

- `tasks`, `coordination` and `atomicity` run whole on Java 25.
- `ChaosIT` also runs `oneheap chaos --optimized`, with both compilers and G1. Plain `chaos` keeps the quick flags, since its dozen JVMs should run on a laptop.
- An open case may pass or fail, since some are races. One that breaks fails the build.
