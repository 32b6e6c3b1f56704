# When to say "try again"

## The problem

The starter had five ways to a 503, and only the busy lock asked what the request had done. Even that took code which the agent cannot see for idle.
So cards were charged twice: see [refused-after-payment](../bugs/refused-after-payment.md) and [paid-request-told-to-retry](../bugs/paid-request-told-to-retry.md).

## The rule

A 503 goes out only if nothing of the application has run, or if the agent watched all that ran and saw no effect. `Place.isRepeatable` decides that, and `Refusal` gives every answer.

Watched code reports its own calls. What is left is the code that a framework calls. These options were reasoned, and only the last was built:

| Option | Why not |
|---|---|
| Walk the stack at the refusal | It misses what has returned: an interceptor, a model method, or a controller whose view meets the refusal |
| Weave a hook into every class that mentions Spring's web types | The agent would rewrite classes that the user has not named, in every library |
| Refuse nobody if any bean is unwatched | Nearly every application has a library's bean |
| **The refusal's stack, and the callbacks that Spring MVC lists** | Both are read only at a refusal, or at a wait that finds no room |

The last filter, which forgot the calls of all filters, is gone. A filter that records an idempotency key has had an effect.
So that a plain filter costs a site nothing, `chain.doFilter` and the calls that only set a header or build a response count as no effect.
That was [wrong for a cookie](../bugs/refusal-keeps-cookie-of-dropped-change.md) that a page sets, or that goes with a filter's write.

## What the rule would have cost by itself

A request that cannot be repeated waits beyond the bound. With a stricter rule, one filter that checks a token by a library would leave a site with no bound at all.
The only safe place to refuse those is before any of their code, where the lock is not yet known. So `WaitingRoom` counts the addresses of the requests that wait beyond the bound, and keeps out more of the same.
That is a guess about the lock, but never about safety. It comes into play only with three quarters of the threads waiting. The whole address is tried first, since `/book?train=1` must go on beside `/book?train=0`.

## The wait for a session

| Option | Why not |
|---|---|
| Refuse at once when the room is full | A bystander's page sends several requests together, and all but one would fail |
| Count each session as a lock of its own | Each has few waiters, so all would be spared |
| Refuse only if the session's holder is waiting | The holder may be on another node |
| **All sessions are one lock. With no room, wait for 250 ms, and not at all once that has failed for this session** | |

## What was measured

150 visitors book one train, whose lock each keeps for 100 ms, and click again after 2 s. A bystander books another train on the same path, about 105 times in all.
These are single runs on four cores of a busy machine. Before, the bystander got no answer in 15 s.

| The site | The bystander's bookings served | The worst wait |
|---|---|---|
| With no filter | 101 | 269 ms |
| With a filter that calls a library, as first landed in fae07ecfc | 51 | 28 ms |
| The same, once a burst on one address no longer counts for its path | 105 | 37 ms |

The wrong guess was that an address stops at half the bound. In the first second nobody is refused, so it can pass three quarters, which closed the path.

## Whose holder is held up

That rule [refused a page's slow parallel requests](../bugs/parallel-requests-are-refused.md) with no busy lock. These were reasoned, and only the last was built:

| Option | Why not |
|---|---|
| Wait longer than 250 ms | Any such time refuses some slower page |
| Refuse only while this node has a waiter for another lock | Second clicks would take a second node's threads |
| Note each held-up session in the heap | A write a second for each waiter, in the midst of a rush |
| **Ask after the holder's own thread. For a holder elsewhere, one note says whether the site has any held-up request** | |

## Spare threads

No rule at arrival can tell a bystander from the crowd at the same address. So the waits must stop costing the threads that bystanders need.

| Option | Why not |
|---|---|
| Let one in at a time, as a probe | Nearly every probe is one of the crowd |
| Read the headers and the body too | No two visitors' are alike |
| **Grow the container's pool by one for each, up to eight times the bound** | |

The address decides only beyond that. The figures above are from before this change.

## What is left

- Beyond the spare threads, requests that cannot be repeated and whose paths all differ take every thread. They need a time limit.
- Unwatched code that a library [other than Spring](../bugs/unwatched-payment-told-to-retry.md) calls is taken to have no effect once it has returned.
