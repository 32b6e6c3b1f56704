# A WebSocket's message confirms a change that is not saved (open)

- **Found by:** a lead from an independent, model-run test of the fix of `event-confirms-unsaved-cart`.
- **Shows:** a request changes its session, and has a task send a message on a WebSocket. The client has the message while the change is unsaved, so a crash would lose it.
- **Cause:** a socket's output goes straight to the container, and passes no filter.
- **Considered, and not built:** handing Spring's handlers a decorated session with a `Relay`. Programs cast that session to its class, `ConcurrentWebSocketSessionDecorator` sends one thread's message on another, and Jakarta endpoints get the container's own session.
- **Test:** `EventsIT.soDoesAMessageOnAWebSocket`, which is expected to fail.
