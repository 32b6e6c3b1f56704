# kept-commits-kill-stripe (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed.** With one stripe of three down, the healthy ones kept every commit of a node that had a part stranded, and died of `OutOfMemoryError`.

**Cause.** A node said what a stripe may forget as one number, below its oldest open part.

**Fix.** Once in 1,024 parts, if an open part lies that far back, the node names the ranges between its open parts in a `done` message.
Each round repeats all the ranges, so a lost message does no harm. The stripe logs those in which it keeps something.
The record that forgets a commit has gained a last number, which older records lack.

With that, a server with 32 MB of Java heap still died in three runs of four, since the history of locks took 14 MB of it.
That history now shrinks with a heap under 128 MB.

**Test.** `KeptCommitsScenariosTest`.

**Not chosen.** The stripes could ask each other, as they do for long-expired writers. But a live writer may not have heard the outcome yet,
and would take a forgotten commit for an abort.
