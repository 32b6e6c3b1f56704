# A block that only took a snapshot said that it was partly saved

- **Found** by the check of the promises (`truthful`): d1748479, 4 stripes, seed 862911531, fault `stripe-down`.
- **Showed:** a lock around a `heap.snapshot` with a parallel stream threw `PartlySavedException` in an outage. Nothing was written.
- **Cause:** a stream that fails returns while its other forks go on, and those counted among the block's `UnfinishedTasks`.
- **Wrong guess:** that a snapshot's forks could not write anyway. One that began after the snapshot had ended was an ordinary task, so merely not counting them would have brought back `late-fork-saves-after-plain-exception`.
- **Fix:** a snapshot's fork cannot write whenever it begins, nor can its own forks. So none of them is counted.
- **Not chosen:** having a late fork read the ended snapshot. The servers keep no old versions for it.
- **Cost:** a write tests one more field. A fork that outlives the block can still hand work to an executor, of which the block's exception cannot tell. A snapshot's body may run twice, so such work must already be safe to repeat.
- **Test:** `RethrownRefusalsIT.norDoesASnapshotsFork_whichCannotWriteHoweverLateItBegins`. It fails the block with a refusal, whose class is chosen by the same `Section.maySave`.
