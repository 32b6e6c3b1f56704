# A delegated method leaves a service's monitor before its writes are saved

- **Found by:** an independent, model-run test of the changes to named monitors.
- **Showed:** on two nodes, a `@Delegated` method called a service's synchronized method that adds to a shared field. Both got `BatchRefusedException`, as in 0.3.0. So did a `@Delegated` method of a service that each node had stored.
- **Cause:** [a second strand](bean-monitor-is-local-in-snapshot.md) holds the monitor's lock, and frees it as the block ends. The writes are the first strand's, and are saved as the method returns. A stored service's delegated method takes no name's lock at all.
- **Fix:** none has been tried. The call could go back to its caller as it needs such a lock, and take that on its own strand there.
- **Test:** `DelegatedServiceIT.theMonitorsNextHolderSeesItsWrites`, which is expected to fail.
