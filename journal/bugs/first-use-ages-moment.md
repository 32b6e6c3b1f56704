# A cold node's first calls threw on starved cores (open)

In a short deck of faults, a new node's first renderings threw `HeapUnavailableException`, since they had "read one moment for over 30 s". No fault was under way, and no answer was wrong.
The deck shared four cores with two builds, and its nodes stood still for up to 3.7 s. It ran a build that spaced every frame. It broke `quiet` 11 times, `woken` 4 times, and `timeout` and `recovering` once each.

**The cause is inferred** from the logs, and from a dump of a second deck in which 50 threads queued there. A wait for a stripe or a lock does not age a moment.
But `TypeTable.locked` waits on a strand of its own, so a class's first use does age the caller's. The second deck, with the plain build and two faults, kept every promise, and is no exact control.

No test is expected to fail for it. The remedy would be to count that wait as a stall of the caller's strand.
