# holder-initializes-class: fixed, but for what is left below

**Showed:** a static initialiser that takes a hot lock hung its holder, and then every node, for good.

**Cause:** the executor, which has that lock, started or awaited the initialiser. The guards exempted the section's own class,
enums and switch tables, and none covered shells, inputs or delegated calls.

**Fix:** one test, `Initialisers.isReady`, before every use of a class on an executor: in woven code, and where the runtime makes an instance,
an enum constant or a lambda. Delegated calls have this one guard too. The call goes back, and its caller becomes the holder.
A class with no initialiser is always ready, so a holder still serves code that it never runs itself. The weaver notes which those
are, since reflection cannot tell.

The test also covers the interface of a lambda, `EnumSet::allOf`, and a method reference in a constant. The last is made again under the guards.
Giving it a guarded bridge would deadlock a parallel stream inside an initialiser.

**Left:** a delegated body that initialises a class through reflection or library code, and a method reference inside a stored comparator whose target the holder has never called. That initialiser runs on a strand of
its own, so it must not take the hot lock. Stopping it once it has begun would break its class.

**Test:** `InitialisersIT`. **Cost:** the lock moves once for each class that its holder has yet to initialise.
