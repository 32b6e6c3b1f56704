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

## At 415 jobs

CI had grown to 161 s of build and 1,234 to 1,330 s of jobs. About three quarters of that is system tests. The eleven that were sampled kept 1.0 to 2.5 of
their four cores busy, so even perfect packing would leave about 11 minutes. A server's start costs about 3 s of processor time, with no peak:
a fifth is the compiler, and a sixth class loading. These figures are from four cores of a busy machine, where runs differ by 20%.

| Change | By itself | Kept |
|---|---|---|
| The style checks are a job, on a copy | Tests start after 55 s of build instead of 200, on four cores. The job takes one of eight places for 200 s | Yes |
| One core for a simulated test or the model | `RandomRunTest` takes 214 s on one core, and took 194 on four. The model takes 95 s instead of 41 | Yes |
| No optimizing compiler in a system test's own JVM | 2.3 s of processor time instead of 5.0, and 6.6 instead of 8.5 | Yes |
| Three cores for a test of one stripe with no fault | Four classes, twice each, took 14% longer, which saves 15% of their cores' time and about 4% of CI's. That is too little for less slack, and for a list of calm tests | No |
| Class-data sharing for servers and the test's JVM | 43 s of processor time on three stripes, against 41 to 55 without. The archive costs a training run and 8 s | No |
| Huge pages for all JVMs or for none; compiling later | No gain | No |

That will not reach 15 minutes. What is left needs tests to share cores, or classes to share clusters, and either lets one test disturb another.
Each job's line now says how many of its cores it kept busy.
