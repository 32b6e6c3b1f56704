# A test of running out of memory failed once under load

- **Found** by a model's run of the node's unit tests. In `CallersTest.everySleeperHearsThatMemoryRanOutInAnotherThread[queue]`, the child's main thread died for lack of memory.
- **Cause,** from reading: the child fills its heap, and counts on taking up 40 queued calls to run out. That needs only a few hundred bytes. If so much has come free meanwhile, nothing is thrown, the ballast stays, and closing the node runs out instead.
- **Fix,** in the test: if the calls fit, it drops the ballast and queues four times as many. The assertions are the same.
