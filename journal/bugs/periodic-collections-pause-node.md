# An idle node made hundreds of full collections

Fixed: `periodic-collections-pause-node`.

- **Showed:** with `-XX:-G1PeriodicGCInvokesConcurrent`, a node that had dropped 30 MB made 803 full collections in 53 s.
- **Cause:** `ConcurrentCycles` turned periodic collections on, and waited for 16 young ones. With that flag each is a full one, and no young one comes.
- **Fix:** such a JVM is treated like one with the serial collector: one `System.gc()`, which may take a hundredth of the time.
- **Not taken:** setting the flag for a while. A running JVM does not allow that.
- **Test:** `GarbageIT.aNodeWhosePeriodicCollectionsWouldBeFullOnesStartsNone`.
