# A move made nodes recheck all their copies from its source

**Found** by a model, in [`bench day` with 200 nodes](../measurements/peak-on-twelve-servers.md).

**Showed.** Two partitions of a stripe's 128 moved at the peak. The heap then ran behind for 10 s after one move, and for over 30 s after the next. For a quarter of the time, requests waited to fetch entries of maps from the source.

**Cause.** A node that heard of a move stopped following every copy of the source, though 98% of them had not moved. Each then cost a round trip at its next use. A failover has long kept its copies, and so did the move's target.

**Fix.** `Handovers.learn` gives up only the copies in the partitions that moved. The others are kept through the check-in, by the rules of a failover.

**Cost.** The source hears the names of those copies, as a new active does. No message changed.

**Test.** `MoveScenariosTest.copiesOfWhatStaysAreKept_andStillHearOfChanges`.
