# A committed response sent bytes whose save had failed (open)

- **Found** by a model acting as a tester of other fixes. The release has it too.
- **Showed:** on Tomcat, an event stream confirmed a seat whose save failed at the event's flush.
- **Cause:** once a response was committed, only a flush saved. Earlier writes were in the container's buffer by then, and Tomcat sends that when it handles the exception.
- **First try:** a save before each write to a committed response. It failed a right page that printed inside `heap.snapshot`. A page of 10,000 pieces with a copy of 1,000 objects took 620 ms, and not 39.
- **Tried, and undone:** [holding the output back](bug-long-page-shows-half-batch.md). It ended this bug, and made worse ones.
- **Apart from that,** Tomcat may end the HTTP/2 stream as if it were whole. It does so after any exception in a committed response, without OneHeap too.
- **Test:** `ContainersIT.aCommittedResponseSendsNothingWhoseSaveFailed`, which is expected to fail.
