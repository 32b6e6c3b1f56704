# A successor with a slow disk kept the role

**Found** by an independent, model-run test of the suspected bugs.

**Showed.** A server whose forces took 30 ms became the active under 5,000 batches a second. Each release took 51 ms where it had taken 1, for as long as the load lasted.

**Cause.** Nothing was blamed on an active under more load than it had ever carried promptly, and this one had never been prompt.

**Fix.** That rule no longer covers the disk. The mirrors write the same log, so their disks show at any load what theirs would do. The disk's delay must also be four times that of the active's answers, since a busy loop hears of its writes late.

**Cost.** An active whose disk is slow only under a new peak now hands over, where it stayed. `anActiveThatIsSlowUnderMoreLoadThanItHasEverCarriedStays` demanded that it stay, and now leaves the disk out. Another test has it stay while a mirror's disk is as slow.

**Test.** `SlowActiveTest.aSuccessorWithASlowDiskHandsOverThoughItHasNeverCarriedTheLoad`.
