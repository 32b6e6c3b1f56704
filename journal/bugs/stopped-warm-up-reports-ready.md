# A node that was stopped in its warm-up reported ready

- **Showed:** after SIGTERM, Spring set readiness to `REFUSING_TRAFFIC`, and 26 ms later it became `ACCEPTING_TRAFFIC`, for the rest of the shutdown. No release had it.
- **Cause:** [the warm-up](../decisions/cold-nodes.md) holds back the start's readiness event. The shutdown ended the warm-up, which let that older event go on to its other listeners.
- **Fix:** if the context is closing by then, the warm-up throws Spring's `AbandonedRunException`, which keeps the event from them.
- **Passed over:** refusing traffic a second time, since listeners would still hear that the node is ready.
- **Price:** `SpringApplication.run` throws that exception, so such a node's `main` goes no further.
- **Test:** `WarmUpIT` found that change of state in the log before.
