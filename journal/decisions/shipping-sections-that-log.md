# Shipping sections that log

## The problem

A log line trapped a section, so the lock moved for each one. With 150 nodes, that took a hot lock from 16,000 sections a second to 200.
The least that such a section can cost is a shipped one, plus its arguments in the answer, plus the logger's own work on the caller.

## Decisions

[The Javadoc](../../client/agent/src/main/java/io/oneheap/agent/shipping/package-info.java) has the rules. The rejected options were not built.

| Question | Choice | Rejected |
|---|---|---|
| Where is a call caught? | The field's read gives a stand-in | Replacing the call with a hook: in place, too, a logger would name the hook as its caller |
| What keeps a stand-in from leaking? | The agent proves that the value is only called | Guards on every cast, comparison and output |
| How does a service travel? | As a blank instance, if the block reads only its loggers and meters | A partial copy, which needs a guard on every field |
| Whose levels? | Each offer has the caller's, for the loggers that the section is known to use | Recording every call: a supplier whose level is off must not run |

A node learns those loggers from traps. It now repeats the offer at once after such a lesson, where it used to take the lock. That was not timed alone.

## Measured

`bench hot --nodes 4 --threads 100 --warm-up 12 --seconds 5`, with nodes and servers on the same 3 cores of a busy machine, without C2. Times there vary twofold. Every audit passed.

| Sections | A second | Hand-offs a second | Bytes a request | Node µs |
|---|---|---|---|---|
| Plain, three runs | 13,153 to 16,489 | 0 | 330 | 102 to 128 |
| `--logging 100`, one run | 6,626 | 0 | 964 | 306 |
| `--in-place 1`, one run | 8,270 | 66 | 366 | 174 |

So a lock whose sections log stays put, at 40 to 50% of the plain rate. That includes formatting each line. The old code was not run at this size.

## Wrong guesses

- The offer described its loggers before it had packed the inputs that own them, so only static ones worked. `LoggingIT` showed it.
- The first timings showed no cost at all, since the benchmark ignored its new options. The equal byte counts gave that away. They are two of the plain runs above.

## What is left

- Each answer carries its format, and for the JDK's logger its class and method, through the stripe's log. Constants could travel as numbers.
- With 1% of sections in place, the rate is 50 to 63% of the plain one, where the target is 80%. Two causes are suspected from the code, and neither is tested.
  Calls go to the last node in the lock's queue, so each waits for every hand-off. And on one stripe `CallQueue.isDraining` is false, so a recalled holder queues again for its leftover calls.

## At full size

[earlier-benchmarks.md](../measurements/earlier-benchmarks.md#while-the-request-path-was-rebuilt) has three runs on a somewhat busy host. Sections that all log served as many as plain ones. With 1% in place, 32%, 51% and 76% of the rate was left, where 80% is the target.
