# A virtual thread with no carrier blocks the node's platform threads

**Found** by an independent, model-run test of the core.

**How it showed.** On JDK 25 with one carrier, 200 platform threads and 200 virtual threads each added to a cart of their own. Now and then another virtual thread computed.
In about one of several hundred such spells, platform threads stayed blocked in `Mutex.wakeNext` for seconds. So could the network thread, as it woke in `Mutex.sleep`, and then the whole node stood still.
Calls took 5 s and 25 s. Once the carrier stayed busy for over 30 s, and calls threw `OutcomeUnknownException`, with no fault.

**Cause.** Since 435fb2a8d, a busy node's platform threads sleep for its mutex in a monitor. Virtual threads do not sleep there, but they enter that monitor in `wakeNext`.
From JDK 24 on, one that finds it taken gives up its carrier. The likely rest, which was not traced in the JVM: it is then chosen as the monitor's next owner, and nobody behind it is woken until it has run.

**Fix.** Sleepers share no monitor. Each has its own, and stands in a queue that takes no lock, from which one waker removes it. If that waker then has no carrier, the sleeper looks again after 4 ms.

**Cost.** Each sleep makes two small objects. That was not timed.

**Test.** The slow case of this name, which CI does not run. It rests on a race, and failed in four runs of six without the fix.
