# A committed response sent bytes whose save had failed (open; a fix is left to try)

**Found** by a model acting as a tester of other fixes. 61f5d626 has it too.

**How it shows.** On Tomcat, an event stream confirms a seat whose save fails at the event's flush. Over HTTP/2 the response may then end as a complete 200. Jetty drops the event, and breaks off.

**Cause.** Once a response is committed, only a flush saves. Earlier writes are in the container's buffer by then, and Tomcat sends that when it handles the exception.
By reading, a write that overflows that buffer goes out unsaved on any container. Tomcat's end of the stream is its own behaviour after an exception.

**Left to try.** Holding a committed response's bytes in the wrapper until their save. Saving before each write is simpler, but would compare every copy for each piece of a long page. Neither has been built.

**Test.** `ContainersIT.aCommittedResponseSendsNothingWhoseSaveFailed`, which is expected to fail.
