# shipped-section-breaks-class: fixed

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed:** after it had tried another node's section, a holder's own threads got `NoClassDefFoundError` for a class.

**Cause:** a trap, or a delegated body's refusal of other locks, was thrown through that class's initialiser.

**Fix:** the guard of [holder-initializes-class](holder-initializes-class.md) also precedes `new`, a static call and a static field of
a class outside the named packages. An initialiser that a delegated body starts in place may take other locks, as in one JVM.

**Test:** `InitialisersIT`. **Cost:** one more guard at each such use of a library's class that has an initialiser.
