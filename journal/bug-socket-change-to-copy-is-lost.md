# A WebSocket handler's change to a copy was lost (fixed by a refusal, for Spring's sockets)

**How it showed.** A handler confirmed a seat in a booking from `HttpSessionHandshakeInterceptor`. The session never got
it, and the socket never saw later ones.

**Cause.** The socket kept an object that nothing watched after the handshake.

**Fix.** `HandshakeGuard` runs after each endpoint's interceptors. It refuses if the socket's attributes reach a
changeable object of a copy. Spring's own attributes and immutable copies pass.

**Test.** `CopiesIT.aSocketMayKeepALoginAndSharedAttributes_butNoCopyThatCanChange`.

**Cost.** A socket that only ignores or reads such an attribute is refused too.

**Also.** Polling the socket's objects was not built, since the handler has answered by then. A JSR 356 endpoint has no
such interceptors, and is not checked.
