# padding-outgrows-capacity (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed.** 48 threads each set one high bit of a `BitSet`. The servers ran out of direct memory, and again at every start.

**Cause.** The active counted unsaved batches by the bytes of their records, though 20 bytes can pad an object by 32 MB.

**Fix.** `Forecast` follows each batch's steps from the object's stored length, or from the length that an unsaved batch will give it.
It counts the padding, and the headers of new objects. A single batch that would pass the capacity by far is refused too.
So is one that pads an object past an eighth of a small Java heap: with `-Xmx128m`, one `set` of a high bit still killed the servers.
Even refusing it did, with less, since measuring a batch wrote out its padding. That is now written only as it is stored.
The verdict is still the one flag in the record, so old logs replay as they did. 

**Test.** `PaddingTest`.

**Cost.** The active reads each batch once more, and looks up the objects that it creates, splices or writes far into.

**Not chosen.** Logging the capacity and judging as the batch is applied. That is exact, but makes the size of a cell part of the log's format.
