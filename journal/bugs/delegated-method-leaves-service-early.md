# A delegated method left a service's monitor before its writes were saved

- **Found by:** an independent, model-run test of the changes to named monitors.
- **Showed:** on two nodes, a `@Delegated` method called a service's synchronized method that adds to a shared field. Both got `BatchRefusedException`, as in 0.3.0. So did a `@Delegated` method of a service that each node had stored.
- **Cause:** [a second strand](bean-monitor-is-local-in-snapshot.md) held the monitor's lock, and freed it as the block ended. The writes were the first strand's, and were saved as the method returned. A stored service's delegated method took no name's lock at all.
- **Fix:** a served call that needs a name's lock is undone, and goes back to its caller. There the method counts as a plain synchronized one while it has that lock (`DelegatedBodies`). A stored service's method always does.
- **Its wait for a name** had a limit only if it came late. One at the door had none, and held up all the calls that its node was serving. Now no served call waits for a name, and a caller waits as one JVM would.
- **Cost:** such a method's calls stay in place, until one needs no name.
- **Test:** `DelegatedServiceIT`.
