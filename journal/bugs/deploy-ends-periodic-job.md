# deploy-ends-periodic-job

- **Found by:** an independent, model-run test of web applications.
- **Showed:** a node got SIGTERM while a periodic job used Spring's `DataSource`. The job met the closed pool, and never ran again on any node.
- **Cause:** the node stays in the heap until all shutdown hooks have ended, and saved the exception as the job's outcome.
- **Fix:** a run that throws while the JVM exits is left to other nodes. So is one that throws once the last Spring context has begun to close, which can precede the exit.
  The node still runs tasks then, since a hook may await one. A wait for a task that it has left throws, so that the exit cannot hang.
- **Test:** `RepeatsIT.aRunThatThrowsAsItsJvmExitsIsLeftToOthers_andNoHookWaitsForIt` and `soIsOneThatThrowsOnceTheLastApplicationStops`.
- **Cost:** a task that would have thrown anyway runs once more. A thread that waits for a future wakes each second, and sends nothing.
