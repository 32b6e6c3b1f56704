# A socket was cut off with no code at the end of its session

**Found by** a run of the checks on a slow host.

**How it showed.** `SessionsIT.socketsCloseOnEveryNodeWhenTheirSessionEnds` once got "closed 1006" for "closed 1008".

**The cause.** Tomcat allows any close but a normal one 50 ms. If its thread loses the processor for that long, it drops the frame and ends the connection. That run's log was not at hand, but a limit of 1 ms gave the same failure in the first of two tries, with the fix left out. A limit of zero was tried first, and Tomcat takes that for its default.

**The fix.** The starter sends a close with code 1008 itself, on another thread and with the ordinary time limit, as it does one that was held back.

**The cost.** A client that reads nothing keeps its connection for up to 20 s more. It gets no further message.

**The test.** The same one. Its site now sets Tomcat's limit to 1 ms.
