# Ended threads kept their memory

- **Found** by an independent, model-run reading of the code. 2,000 threads with a buffer of 250 KB each, run one at a time, used up a heap of 256 MB.
- **Cause:** each of the 4,096 places in `ThreadReads` reached its thread through `UnsharedLocks.owner`.
- **Fix:** that field is now the thread's id.
- **Test:** the case `verification/cases/fixed/ended-threads-keep-memory`.
- **Cost:** none known.
- **Left:** a place still keeps its ended thread's notes of reads until another thread takes it, with any unshared lock that the thread never left.
