# A delegated method waited for its own caller's lock

- **Found by:** an independent, model-run test of the changes to named monitors, before their release.
- **Showed:** an atomic body or an executor's task called a service's synchronized method, and then a `@Delegated` method that called the service too. It hung with the service's lock. It worked in 0.3.0.
- **Cause:** the body keeps the lock, and in a delegated method [a second strand](bean-monitor-is-local-in-snapshot.md) asked for it.
- **Fix:** a thread that has the lock enters it again on its own strand, as it does in a snapshot. So a delegated method may take a name's lock that its caller holds, which needs no wait.
- **Cost:** none.
- **Test:** `DelegatedServiceIT.itEntersAMonitorThatItsCallersAtomicBodyKeeps`.
