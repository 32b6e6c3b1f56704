# What a speculation's read set does not cover

## The problem

The stripe checks the slots that a [speculation](../../client/node/src/main/java/io/oneheap/node/engine/delegation/package-info.java) has read. So the question was what else a run uses or leaves behind. Reading the code gave six cases.

| Case | Harm | How it was shown | Now |
|---|---|---|---|
| A run hashed a map's key from an old copy into the node's index, or into a `Set.of` that the node keeps | The run was refused, but the index stayed. Later sections missed a key that was there | A wrong answer on real processes | A run stops if such work reads a field |
| A run read an object that its thread had made or written, but never read. Nothing noted that read | A later write in the outer section replaced another node's update | A lost update on real processes | The read is noted as the batch leaves |
| A run read the clock | A bid that saw a time before the deadline could be saved after a locked section had passed the deadline and counted the bids | Only that such sections speculated | The run stops |
| A run showed its version in an array's real elements | Unwoven code under the lock could see old or unsaved elements | Only that such sections speculated | The run stops |
| A run read an object whose creation had left, but had no result yet. No read set lists such an object | Another node may already have changed it under the lock | Only that the read was served, in the simulator | The run waits for that result |
| A refused batch marked its objects as written in a full list of reads | They were no longer presumed read, so the second run skipped a check | By reading | Such a section ships |

## Options

- For the index, a search without it would let more runs through, but takes as long as the map is large. Keys that are values read no field, so they still speculate.
- For the clock, the stripe would have to know when each read-only section ran. It hears of none. The seat step reads its clock before the inner lock, and is not affected.

No speed was measured.

## Wrong guesses

- That an addition to an atomic, put off in a refused run, would be made twice. Only an untroubled strand puts one off.
- That `notify` would miss a waiter. A wait set is a bucket, and a bucket stops the run.
- The first test of the index passed, because its key was a field of the locked object, and so was fetched along with it.
