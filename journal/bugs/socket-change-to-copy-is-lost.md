# A WebSocket handler's change to a copy was lost (fixed by a rule)

[Attributes are shared or refused](../decisions/rule-share-or-refuse.md) has the fix, and what is left. This page has the earlier attempts, and the tests of that time.

**Found** by a model, in the search for the bugs of `61f5d626`.

**How it showed.** A handler confirmed a seat in a booking from `HttpSessionHandshakeInterceptor`. The session never got
it, and the socket never saw later ones.

**Cause.** The socket kept an object that nothing watched after the handshake.

**Fix.** `HandshakeGuard` runs after each endpoint's interceptors. It refuses if the socket's attributes reach a
changeable object of a copy. Spring's own attributes and immutable copies pass.

**Test.** `CopiesIT.aSocketMayKeepALoginAndSharedAttributes_butNoCopyThatCanChange`.

**Cost.** A socket that only ignores or reads such an attribute is refused too.

**Other sockets.** A JSR 356 endpoint gets the `HttpSession` itself. What it takes from that is now watched, and saved before the lock
leaves the node: see [the late change](late-change-to-copy-is-lost.md), and `CopiesIT.aJakartaSocket…`.
An endpoint that keeps the attribute's object instead still has that bug's remainder.
[A barrier on each write](late-change-to-copy-is-lost.md#a-barrier-was-built-and-undone) saved or refused such a socket's changes, but broke other programs and was undone.

**No fix is left to try:** what remains is that bug's remainder. Refusing every JSR 356 endpoint that is handed a changeable copy would stop those that get the attribute for each change, which are right.
