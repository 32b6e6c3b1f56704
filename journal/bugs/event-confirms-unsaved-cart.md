# An event on another request's stream left before the change that it confirmed (fixed)

- **Found** by an independent, model-run test of the Spring Boot starter.
- **Showed:** a request added a seat, and had "added" sent on the browser's `SseEmitter`. Its node was killed once the browser had that event, and the cart was empty. It took a copied cart, or a pool's worker that sent the event.
- **Cause:** a response asked only its own request to save.
- **Fix:** it also asks the request that the sending thread works for. That request's own thread saves at once. A task cannot, and must not wait, since the request may be waiting for it.
  So `Relay` holds its output back, with all that follows on that response, until the request saves. If that fails, the response breaks off.
- **Cost:** a thread-local read at each write. A task's events are late by as long as its request keeps unsaved changes. `response.flushBuffer()` saves those early.
- **Test:** `EventsIT`.
