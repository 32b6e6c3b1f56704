# holder-initializes-class: fixed

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed:** a static initialiser that takes a hot lock hung its holder, and then every node, for good.

**Cause:** the executor, which has that lock, started or awaited the initialiser. The guards exempted the section's own class,
enums and switch tables, and none covered shells, inputs or delegated calls.

**Fix:** one test, `Initialisers.isReady`, before every use of a class on an executor: in woven code, and where the runtime makes an instance,
an enum constant or a lambda. Delegated calls have this one guard too. The call goes back, and its caller becomes the holder.
A class with no initialiser is always ready, so a holder still serves code that it never runs itself. The weaver notes which those
are, since reflection cannot tell.

The test also covers the interface of a lambda, `EnumSet::allOf`, and a method reference in a constant. The last is made again under the guards.
Giving it a guarded bridge would deadlock a parallel stream inside an initialiser.

A delegated body may also reflect or call a library. So a node that first serves one has the JDK's ways to initialise a class for its caller
make the same test (`InitialiserWeaver`). Libraries that name the program's classes get the guard, and so does the class that the JVM makes for a
method reference, which covers one inside a stored comparator. A library's own classes pass: it may remember an error for good.

No trap may unwind an initialiser, since that breaks its class. So if a library's initialiser, or native code, starts one of the program's, that runs on
the holder, as the rest of a delegated body does. If it asks for the call's lock, it gets an exception with the remedy, and nothing hangs.
Lending it the lock was not chosen: its writes would be undone with the call's, and it cannot run again.

**Wrong guess:** that the test can run for every class. It makes lambdas, whose classes come to the same hook, so hidden classes pass first.

**Test:** `InitialisersIT`. **Cost:** the lock moves once for each class that its holder has yet to initialise. The first delegated call that a node serves waits while six JDK classes are rewritten.
