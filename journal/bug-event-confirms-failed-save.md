# A committed response sent bytes whose save had failed (fixed)

- **Found** by a model acting as a tester of other fixes. The release has it too.
- **Showed:** on Tomcat, an event stream confirmed a seat whose save failed at the event's flush.
- **Cause:** once a response was committed, only a flush saved. Earlier writes were in the container's buffer by then, and Tomcat sends that when it handles the exception.
- **Fix:** each write to a committed response looks for unsaved changes. The request's own thread then [holds its output back](bug-long-page-shows-half-batch.md) until the save. Any other thread saves first, without sharing new parts, unless it is inside a call or a rendering, whose moment that would end.
- **First try:** a save before each such write, on every thread. It failed a right page that printed inside `heap.snapshot`, and a page of 2,000 pieces with a change for each took 3.6 s. It now takes 16 ms.
- **What stays:** over HTTP/2, Tomcat may end the shortened stream as if it were whole. It does that after any exception in a committed response, without OneHeap too.
- **Test:** `ContainersIT.aCommittedResponseSendsNothingWhoseSaveFailed`.
- **Cost:** each such write compares the request's copies. On a busy machine, a page of 10,000 pieces took 63 ms and not 8 with a login in its session, and 920 ms and not 39 with a copy of 1,000 objects. A `BufferedWriter` avoids that. An event that follows another thread's change to a copy waits for two saves.
