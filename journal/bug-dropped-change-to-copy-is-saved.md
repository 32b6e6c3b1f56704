# A copy kept a change that the heap had dropped (partly fixed)

**How it showed.** Ten seats became eleven after a lost lease, or after a body of `atomically` threw.

**Cause.** The changed object stayed cached on the node, and the same request or the next one saved it.

**Fix.** A failed save drops the request's objects. Copies take part in
`atomically`: they are written before the body and at its end, and put back in place if it throws. See
[session-copies.md](session-copies.md).

**Test.** `CopiesIT.aLostLease…`, `aBodyOfAtomicallyThatThrows…` and `aBodyOfAtomicallySaves…`.

**Cost.** A look at the request's copies before and after each `atomically`.

**Left.** A plain `synchronized` block saves its shared writes without the copy's, which a later failure then drops. Writing
copies at every release would run the copier inside the node's unlock, and was not tried.
