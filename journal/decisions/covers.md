# Covers: reading a cached session without asking its stripe

## The problem

On the same cores, `booking` served 33,000 to 49,000 requests a second on four stripes, and 120,000 to 147,000 on one. About one read in each request
waited for a *catch-up*. Every saved batch raises its node's floor, and the next request usually goes to another stripe, which has not yet spoken of that stamp.
A catch-up costs two frames and a thread switch, and turns a read with no hops into one with two.

The least that a request needs is what it takes on one stripe: no message for a read, and two for a change.

## Options

Only the last was built. The others were reasoned about.

| Option | Verdict |
|---|---|
| A floor for each stripe, raised only by what a thread has really seen | Each grant or foreign version still raises all of them, and a busy node has one at all times. A moment could also show a write and miss an earlier one |
| Stripes relay one another's `through` | Packets grow with the square of the stripes, and on a busy node the floor still outruns the news |
| Check reads later, with the batch | A read has no batch, and a page may have left by then |
| Cover single copies, with no lock | Every writer would wait for the slowest of 200 readers |
| Bundles with saved homes, and writes that skip their check | A new record, snapshot field and refusal. A new active would hold up writes until every node had checked in |
| **Covers that are not saved, and reach only up to the saved ceiling** | Chosen |

Two observations made it small.

- A node shows a stripe its highest stamp before every message. So a copy that cannot change until the node has spoken is good through that stamp.
  Floors, moments and the check for lost updates all work as before, with a later bound for one copy.
- A new active starts at the saved ceiling. If covers reach no further, it owes them nothing. An active that cannot reach a node does what a new one does,
  and by then the date has passed that stamp anyway.

A recall is needed only when a write lacks the covering lock, since any other writer already waits for the grant.

## What it gained

At full size on four stripes and a quiet machine, `821291ae` against `1a8b32ab`, in three runs each with phases of 6 s. The second also speculates across stripes.

| | Before | After |
|---|---|---|
| Closed loop, thousands a second | 46, 45, 48 | 78, 64, 82 |
| Catch-ups a request | 0.98 | 0.04 |
| Node CPU a request, µs | 185, 194, 191 | 116, 138, 112 |
| Server CPU a request, µs | 164, 168, 154 | 96, 119, 91 |
| p99 at 40,000 a second, ms | 442, 418, 172 | 29, 58, 22 |

That is about 60% of one stripe's rate, and the aim was 75%. Twelve servers fill their eight cores, at 40,000 a second too. So their cost is probably
for each pass and force, and not for each request. That is the next limit, and was not worked on.

Smaller runs show covers alone. Three nodes of 48 threads on two cores, with twelve servers on two more, no C2, and a busy machine. One run each, of 6,000 sessions. Only the counts mean much.

| Closed loop | Catch-ups a request | Median of a read, ms | Requests a second |
|---|---|---|---|
| One stripe | 0 | 0.06 | 5,900 |
| Four, before | 1.01 | 13.6 | 1,100 |
| Four, covers alone | 0.15, and 0.11 in the next 8 s | 0.11 | 1,700 |

With [speculation across stripes](speculation-across-stripes.md) too, 3,000 sessions, and 300 requests a second on each node, there were 0.07.
These runs touch each session only a few times. A counter in the waiting read split the rest into two about equal causes:

- The first read of an object under its lock, which asks for the cover.
- A node's first sight of a session that is away from home. Making its instance reads it before its lock has come.

Reads with no lock, and reads of an object with an unsaved batch of the same node, still wait.

## Wrong guesses

- **That every bucket is written under its own lock**, as several comments say. A wait set's is written under the monitor, so those have no cover.
- **That an object which loses its cover should never get another.** A volatile read that comes first would then spoil a session for its monitor. A guess at an object that has never changed may be corrected once.
- **That a moment needs one stamp for each stripe.** A covered copy lasts beyond its stream, so a search for changes from that stamp would miss the invalidation.
- An expiry now takes the clock to the ceiling. Where calendars stand still, that put one scenario's moment after the changes that it was to be too old for.
  It then rightly read the latest version. The scenario now makes its changes after the expiry, and a second one keeps the old timing.

## Upkeep

An idle stripe forced a record for nearly every renewal: up to 800 a second for 200 nodes. Routine renewals now share one in each 10 ms.
In `LeasesTest` twenty take two records. Under load nothing changes, since a batch confirms them.

At first a connection's first renewal waited too, which delayed a node's start. It is urgent now.

An idle node still sends each stripe six frames a second. Renewing half as often would save two, but a node would survive 250 ms less of a pause.
Pinging mirrors less often would find a dead link later, just when a failover needs it. At 750 requests a second on four stripes, upkeep is about 2% of a node's frames, so both were left alone.
