# A copy kept a change that the heap had dropped (partly fixed)

**How it showed.** Ten seats became eleven after a lost lease, or after a body of `atomically` threw.

**Cause.** The changed object stayed cached on the node, and the same request or the next one saved it.

**Fix.** A failed save drops the request's objects. Copies take part in
`atomically`: they are written before the body and at its end, and put back in place if it throws. See
[session-copies.md](session-copies.md).

**Test.** `CopiesIT.aLostLease…`, `aBodyOfAtomicallyThatThrows…` and `aBodyOfAtomicallySaves…`.

**Cost.** A look at the request's copies before and after each `atomically`.

**Releases.** A `synchronized` block saved its shared writes without the copy's, which a later failure then dropped. Now each release that
publishes first has `ReleasedCopies` write the request's changed copies. An outdated copy refuses the batch, and a release that throws drops the copies.
A release may come while an object is half built. So this write copies new parts where it could share them, skips what cannot be packed, and is
done again at the request's save. Tests: `aSynchronizedBlockSaves…`, `aBlockThatChangesAnOutdatedCopy…`, `aCopyMayBeHalfBuilt…`.
It costs a look at the copies for each batch, and a second packing of those that changed.

**Left.** A thread of the program's own, which nothing ties to the request, and a `Callable` that cannot get the session within 250 ms:
it holds the program's lock, so waiting on could deadlock. Tying a pool's thread to the last session that it read was rejected by
reasoning: a later task's `atomically` would then undo a stranger's change. Passing the request along with each task is left to try.
