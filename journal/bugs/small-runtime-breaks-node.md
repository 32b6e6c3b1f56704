# small-runtime-breaks-node

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed.

- **Showed:** on a runtime without `java.management`, a node left the heap at the first cycle of garbage.
- **Cause:** `JvmCollector` first loaded that module's classes in a tick.
- **Fix:** without `jdk.management` it uses `Runtime` and `System.gc`.
- **Test:** `verification/cases/fixed/small-runtime-breaks-node`.
- **Cost:** on such a runtime G1 stops for those collections.
