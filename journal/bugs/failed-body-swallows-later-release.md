# A failed body swallowed the release of another permit

- **Found by:** an independent, model-run test of the client.
- **Showed:** bodies took a permit, and a worker released it. Each body that threw cost one permit, until none was left.
- **Cause:** the failed body's permit went back, and the next release by any thread that had acquired none was taken for that one's.
- **Fix:** a release is matched with an acquire (`Acquires`). Each thread has a stack of them, which the tasks, threads and queue items that it hands over inherit (`PermitTrail`). A pool's next task starts afresh. Only a release that comes to a returned acquire frees nothing.
- **What no rule can tell:** a release with no such link, as in a later request. Take two acquires, of which one body fails, and then one such release. If the program releases only after success, it must free a permit. If it releases after failure too, it may be the failed one's, and must not. It now frees one, if the node holds any. So a program of the second kind can pass its limit until its node holds none.
- **Cost:** a hand-over by a thread that holds a permit costs an entry in a weak map.
- **Tests:** `PermitsIT.aFailedBodyDoesNotSwallowTheReleaseOfAnothersPermit`, and the one after it.
