# Why the servers' CPU rose after known grants

## The problem

[From 81fed22f to 225d71cc](../measurements/early-hand-offs-and-known-grants.md) the servers' CPU for a `booking` request rose by 14 to 24%, and the p99 at 100,000 a second got worse.
**Most of the CPU was the mirrors' warm-up, which had come to last into the measurement. The rest is the list of grants. The worse p99 did not come back.**

## The cause

The same command ran on 32 quiet cores, with four phases of 6 s after 30 s of warm-up. The commits took turns. The last phase had a profiler, and every audit passed.

| | 81fed22f | 225d71cc |
|---|---|---|
| 100,000 offered: servers' CPU, µs | 33 / 33 / 32 | 43 / 41 / 41 |
| There: the two warm-up threads, % of a core | 0 | 43 / 43 / 42, and 9 to 13 more for the compilers |
| There: the active's main thread, % | 68 / 67 / 66 | 81 / 77 / 77 |
| There: the mirrors' main threads, % | 68 / 66 / 65 | 85 / 81 / 79 |
| There: p99, ms | 152 / 35 / 39 | 31 / 24 / 15 |
| 100,000 again: p99, ms | 25 / 14 / 15 | 19 / 12 / 31 |
| Closed loop, during the warm-up: CPU, µs | 25 / 22 / 23 | 28 / 26 / 28 |
| Closed loop, after it: CPU, µs | 24 / 21 / 21 | 23 / 21 / 24 |
| There: thousands a second | 157 / 180 / 181 | 170 / 192 / 174 |

- The warm-up took 5 to 6 µs a request, until 42 to 48 s after the load began. It rests eight times as long as it has waited for a processor, and since 49a679c8 its own yields counted as such waits.
- The main threads took about 3 µs more at 100,000, and 1 in the closed loop. The list's own methods are under 1 of that. We infer that the rest is smaller blocks and more passes: each visit's entry ended a block early.
- The first phase's p99 differs by a factor of four between runs of one commit, so three runs do not show a change in it.

## Two changes

- 3d607716: a short yield earns the warm-up no rest.
- a2b60116: an entry whose grant still awaits a recall leaves with the next block, and is hurried only once the grant waits for nothing else. Several questions may be out at once, so on a slow network no grant waits for an earlier one's answer.

They were timed together with [the work on full networks](full-networks.md), on another machine, and with two phases.

| | Before | After |
|---|---|---|
| 100,000 offered: servers' CPU, µs | 42 / 42 / 42 | 43 / 43 / 43 |
| There: warm-up threads, % | 43 / 39 / 45 | 34 / 71 / 67 |
| There: the active's main thread; the mirrors', % | 81 / 82 / 81; 88 / 84 / 84 | 77 / 78 / 77; 79 / 81 / 78 |
| There: p99, ms | 63 / 33 / 35 | 34 / 38 / **78** |
| Closed loop: warm-up threads, % | 49 / 49 / 51 | 0 |
| There: servers' CPU, µs | 31 / 26 / 29 | 26 / 28 / 29 |
| There: thousands a second | 148 / 173 / 154 | 150 / **135 / 143** |
| There: the nodes compiled, % of the time | 8 / 7 / 10 | 11 / 17 / 14 |
| `hot --in-place 100` after only 10 s of warm-up, 25 threads | 3,653 / 4,513 | 4,138 / 4,008 |
| The same with one thread | 766 / 972 | 1,013 / 871 |

- The warm-up now ends by about 36 s, where it ran past 42. It does the same work sooner, so a measurement that starts at 30 s still meets it. Warm up for 45 s.
- The main threads are 1 µs cheaper at 100,000, which is a third of what the list had added.
- **Neither the rate nor the p99 improved, and two closed loops were slower.** In all these runs the rate falls as the nodes' compilers work more, and the nodes' cores are the limit. Why they compiled more after the change is not known. It may be chance.
- A change still takes 3.3 to 5.3 ms, and a visit that reads 4 to 7. Nothing here shortens those.
