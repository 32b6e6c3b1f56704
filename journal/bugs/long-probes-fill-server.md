# Long requests to the probes' port filled a server (fixed)

- **Found by:** an independent, model-run test of the guards.
- **Showed:** 250 unfinished requests with headers of 380 KB took 380 MB, and a server with `-Xmx256m` logged `OutOfMemoryError`.
- **Cause:** `HttpEndpoint` bounded its callers and their time, but left their headers at the JDK's bound.
- **Fix:** it sets `sun.net.httpserver.maxReqHeaderSize` to 16 KiB. That was tried on 17.0.15. A JDK that lacks the property has no bound at all.
- **Cost:** a request with more headers, such as a browser's cookies, is dropped unless that property is raised.
- **Test:** `WatchingIT.aRequestWithHugeHeadersIsDropped`.
