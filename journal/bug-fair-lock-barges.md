# A shared fair lock let its holder jump the queue

- **Showed:** the thread that unlocked and locked again was served before eight that waited.
- **Cause:** a node lets a running thread pass sleeping ones, and did not know that the lock was fair.
- **Fix:** the lock's handle says so, and then only the head of the node's queue may enter.
- **Left:** nodes take turns, so there is no single order among them. A reader can pass a writer that is still at the gate, behind another writer.
- **Test:** `FairnessAndClocksIT`. **Cost:** a fair lock wakes a thread at each contended hand-over, as the JDK's does.
