# A request that a fault stalled past the deadline ended its own session (fixed, but for one node's long stall)

- **Found** by an independent, model-run test of the Spring Boot starter.
- **Showed:** sessions lasted 10 s. A user came back after 8.5 s, waited for a dead node's lease, and had no session. Another asked every 2 s through an outage of 12 s, with the same end.
- **Cause:** requests, the recording of accesses and the sweeper all judged by the clock after the wait.
- **Fix:** a request is judged by its arrival, also one that never asks for its session. That alone loses the race with the sweeper, and with a later request of the same user.
  So a node that has been without its servers, or has taken over 1 s to reach an expired session, ends none for 3 s, and a late request waits that out without the lock.
  The sweeper also leaves an expired session for a 32nd of its timeout, up to a minute. That covers a request on a node that alone is held up: 56 s by default, and a request gives up after 30.
- **Not chosen:** stopping the clock in an outage, which keeps idle logins past their timeout.
- **Cost:** a late request just after a fault waits up to 3 s. Listeners hear of expiry at the end of the promised span, and most expiring sessions are filed once more.
- **Test:** `StallsIT.anOutageEndsOnlyTheSessionsThatWereIdle`.

## A slow request, with no fault

Reading the fix showed one more way. A request that had not yet asked for its session was recorded only at its end. So a slow upload or a stream that began in time lost the session meanwhile.
`Touches` now records the arrival of each such request that is still running after 100 ms.

- **Cost:** each request reads its cookie once more, and enters and leaves a concurrent set.
- **Test:** `StallsIT.aSlowRequestIsAnAccessBeforeItAsksForItsSession`.

## What is left

One node alone is paused or cut off, with a request that came in time. Another node ends the session if the same user reaches it after the deadline, or the stall outlasts that 32nd.
`StallsIT.nobodyEndsASessionWhoseRequestWaitsOnAPausedNode` is expected to fail.

No fix keeps both halves of the promise, that a session never ends early and that no request sees it past its time. Take two runs, in each of which node A falls silent before the deadline:

1. A has died, with no request. The session is idle, so B must refuse it after the deadline.
2. A is cut off, and then gets a request in time. The session lives, so B must serve it.

No message leaves A in either run, so B acts alike in both. Refusing breaks the second, and serving breaks the first: each crash would revive idle logins.
Waiting for A never ends in the first run. Waiting for a fixed time fails with a longer cut, and holds up every late user after each crash.
