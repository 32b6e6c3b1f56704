# The warm-up initialised a session's classes before the application was set up

- **Found** by reading, in [the warm-up](../decisions/cold-nodes.md) of 34fcb0d56. No release had it.
- **Showed:** a session's class copied a setting into a static field, and a listener for `ApplicationReadyEvent` loaded that setting. A new node kept the unloaded value for good. An initialiser that threw would have broken its class, with no log line.
  It took 500 live sessions, so no developer's machine would have shown it.
- **Cause:** the warm-up read real sessions from the moment that the port opened. It held readiness back as a runner, so that event, and any later runner, even waited for its end.
- **Fix:** it holds back the readiness event itself, which is the last step of a start, and reads real sessions only from then on. Made-up visitors still begin with the port.
- **Passed over:** reading no real sessions, which doubled a new node's p99. Being the last listener for `ApplicationReadyEvent` cannot be had, since an `@EventListener` has the same order and comes later.
- **Price:** an application that announces itself to a registry on `ApplicationReadyEvent` now does so during the warm-up, as it did before there was one. Its first customer then ends that.
- **Test:** `WarmUpIT` read "not loaded" before.
