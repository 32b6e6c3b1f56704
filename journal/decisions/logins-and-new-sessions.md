# Logins, new sessions, and what every request waited for

## The problem

[The path of a web request](web-request-path.md) was tuned for reads and changes. A study of a booking service then found that a new session with a login cost a node 50 times a plain JVM's processor time,
and that a node made only about 400 a second. It blamed three saves, and a prototype that filled 32 pages of the timetable at once gained nothing, on servers whose cores were full.

That service was measured again, with Spring Security's form login, 32 connections and one node on three cores. A basket has lists, a map, records, decimals and times.
A *visit* begins a session, logs in, reads the basket and logs out. The machine's load was about 50 on 32 cores, and times varied twofold between spells. So trust the counts.

| Warm, one spell each | Plain JVM | Node, before |
|---|---|---|
| A read: µs, KB | 72, 25 | 184, 39 |
| A change that makes seven objects: µs, KB | 61, 18 | 525, 58 |
| New sessions a second | 23,900 | 562 |
| Visits a second | 7,000 | 233, each with 6 saves and 8 waits for locks or copies |

**The floor** of a new session is its id's grant and one save. A visit needs four saves, one for each request, and three waits for locks.

## What each change gained

| Change | How it was found | Gain by itself |
|---|---|---|
| **An atomic body leaves all its locks with its batch.** Only the first had left, and the others stayed held until the save | 91% of the requests' time was a wait for the timetable's page. So a node began one session for each save | That wait fell to under 5%. New sessions a second, in turns: 368 and 496 before, 804 and 406 after; alone, 562 and 1,283. It serves any body with two locks |
| **A login takes its user's lock with no offer.** The section was offered to a holder that did not exist, and the offer sent the login's new objects as a batch of their own | A wait as long as a save, under `compute` | A login's saves, 2 to 1 |
| **A logout asks for its locks together,** and so does a login for its two ids | Four waits in turn: the id, the user twice, and the mark of an ousted login | With the ids drawn ahead, which were then removed, a visit's waits fell from 7.6 to 3.4. An estimated 2 of that was the ids' |
| **Fewer walks of the stack.** A body remembers its place, for the report of partly saved sections. The search for a login's step ends at the first filter | 3.5% and 2.3% of a visit's profile | 0% and 0.6% |
| **A request reads no shared clock.** It read the published time three times. That changes every second, so all requests then waited for a fetch, or on the keeper for a save | 0.9% of the requests' time, in bursts | That wait is gone. On several stripes a request no longer needs the clock's stripe, which was not measured |
| **An access rides on a change once half the slack is used** | A busy session paid a save of its own every 56 s, before its request's work. In `web` that is about one request in twenty | A session that changes every 28 s never pays it. Counted by `CostsIT`, and not timed apart |

The published time corrected a node that had been paused unawares. A long pause costs the node its lease, so a request still reads it once after that. After a short one, the follower corrects the node within 50 ms.

## All together

`81fed22f` and the new code took turns three times, after 30 s of warm-up each. Both were still compiling, and the servers shared one core with the load.

| | Before | After |
|---|---|---|
| New sessions a second | 479, 410, 329 | 667, 379, 867 |
| Visits a second | 125, 192, 208 | 216, 230, 234 |
| A visit's saves; waits for locks or copies | 6; 8.0 | 5; 4.4 to 5.1 |
| Its processor time, ms | 13.4, 7.9, 6.7 | 10.1, 8.5, 6.6 |

So the waits fell, and no gain in processor time is shown. `web` has no new figure beside its peer, so its target still counts as missed. `Speed#visitors` times such a rush.

## What lost

- **Drawing ids ahead, and asking for their locks** (`a04026ffb`, removed by `4b6cd4528`). A busy node's new session waited for no grant. But a quiet node gives the lock of an absent key back after a cycle of collection,
  so there each session cost two grants and still waited. Any gain in processor time was within the noise.
- **Taking the user's lock in the same method as its section.** That is a section too, and was offered just the same.
- **One save for a new session,** by keeping its id's lock until the request's batch. Not built: another thread's `findById` would wait and then find nothing, and a session exists from its creation.
  Sending the first batch without waiting keeps that, but still costs two batches, and holds back other threads' output.
- **Filing blank sessions in bulk.** Not built: an entry that no longer counts is dropped, so a long first request could leave a session that never expires.

## Wrong guesses

- That the timetable needed more pages. One page is enough once nobody holds it through a save.
- That the hooks around `finally` clauses cost a JSON page 4.5%, as its profile said. Those samples follow Jackson's method handles, and 120 look-ups of a thread-local cannot take 8 µs.

## What is left

- **`web` is spread thin.** Tomcat, Spring and the clients are 55% of a warm node's profile, so a heap that cost nothing would be 1.8 times as fast. Finding and locking the session is 8%, saving 5%, the release and the filter 5%,
  the network thread 11%, seat steps 4% and reads of fields 6%. No one step of the starter's own is over 2%.
- **Young pauses** of 47 ms in `web`, and 45 to 75 ms under changes, are mostly the copying of what the cache has just taken in: 56 MB in one of 55 ms. A change adds 10 KB, where the plain objects weigh about a tenth of that.
  Evicting garbage sooner would help only load that replaces its data within seconds. The remedy is lighter new objects.
- **A small store with much garbage makes a busy node run 16 cycles of G1 in a row,** with about 50 pauses of 10 to 40 ms. That starts once nodes alone hold a quarter of the store, even at 3% of its capacity.
- Under a rush of short visits, dead sessions fill the node's cache, and a new basket is sometimes fetched again at once: up to 1.6 fetches a visit.
- Spring Security reads the login under a lock of its own, which takes the node's mutex three times: 1.5% of a read. A login also tries to share its context first, and fails: 2% of a visit.
- `spring/session` is still one cycle of 56 classes. Three references keep its output classes from standing above the rest: `Store` to `Outlets` and `EarlyResults`, and `Visits` to `Exchange`.
