# A WebSocket handler's change to a copy was lost (partly fixed)

**How it showed.** A handler confirmed a seat in a booking from `HttpSessionHandshakeInterceptor`. The session never got
it, and the socket never saw later ones.

**Cause.** The socket kept an object that nothing watched after the handshake.

**Fix.** `HandshakeGuard` runs after each endpoint's interceptors. It refuses if the socket's attributes reach a
changeable object of a copy. Spring's own attributes and immutable copies pass.

**Test.** `CopiesIT.aSocketMayKeepALoginAndSharedAttributes_butNoCopyThatCanChange`.

**Cost.** A socket that only ignores or reads such an attribute is refused too.

**Other sockets.** A JSR 356 endpoint gets the `HttpSession` itself, and may keep an attribute's object. Each change to that is now saved before the handler goes on, or throws:
see [the late change](bug-late-change-to-copy-is-lost.md#the-barrier), `CopiesIT.aJakartaSocket…` and `KeptCopiesIT.aSocketThatKeeps…`. It has that bug's remainder.
The handshake is still refused, since a kept object does not show later changes.
