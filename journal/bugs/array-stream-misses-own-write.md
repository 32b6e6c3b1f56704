# A stream over a shared array missed its own thread's writes (fixed)

- **Found** by an independent, model-run comparison with the JDK's contracts. A sieve under one lock saved every number as a prime.
- **Cause:** the stream ran over a copy of the array.
- **Fix:** `ArrayStreams` loads each element as the stream reaches it, in one moment. That covers `Arrays.stream`, `Arrays.spliterator` and the streams' `of`.
- **Cost:** a load for each element, in place of one copy.
- **Test:** `ArraysIT.aStreamSeesWhatItsOwnStagesWrite`.
