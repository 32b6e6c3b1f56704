# Jetty opened a WebSocket whose handshake was not saved (fixed)

- **Found** by an independent, model-run test of the clients and connectors.
- **Showed:** a handshake's interceptor changed the session, and its node lost its lease. The answer was a 500, but the socket opened, and its handler ran.
- **Cause:** the save was in the request's `upgrade`, which only Tomcat calls.
- **Fix:** the starter's own interceptor, which runs last, saves before the container is asked. That covers Spring's sockets under Spring Boot.
- **Cost:** none. The save only comes earlier.
- **Test:** `EventsIT.aHandshakeSavesBeforeTheContainerOpensItsSocket`.
