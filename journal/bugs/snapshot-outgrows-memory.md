# snapshot-outgrows-memory (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed.** A store of large objects, 85% full, ran out of direct memory when one batch touched them all during a snapshot.

**Cause.** The snapshot keeps a whole old version of each changed object. With the past's ring and the network's buffers, that passed twice the capacity.

**Fix.** The store takes three quarters of the direct memory at most. Further slabs are mapped from a nameless file in the data directory.
So a log that holds more than the capacity, as `padding-outgrows-capacity` could leave, can also be applied.

**Test.** `DirectMemoryTest`.

**Cost.** Disk room, until the process ends. Mapped slabs are used again like any other, and the kernel writes their pages back.

**Not chosen.** Hurrying the snapshot or pausing the log does not bound one batch. More direct memory would not help those who set it themselves.
