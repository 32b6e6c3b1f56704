# Cheap sections in a turn

## The problem

`hot --in-place 100` served 3,200 to 4,000 requests a second after 16 s of warm-up, and 5,900 to 8,700 after 40 s, on 8 nodes of 25 threads. The target was 20,000.
A trace of warm hand-offs on a quiet machine gave these means. Each node had two cores, which it shared with its neighbours.

| Step | µs |
|---|---|
| The grant reaches the node, and its patches are taken in | 280 to 340 |
| The first thread gets in | 185 to 225 |
| 25 times a body, a release and the next thread's entry | 24 + 12 + 25 each |
| The return reaches the active | 230 to 270 |
| The save, and the next grant | 610 to 830 |

Each thread runs once in 25 ms, so we take most of a section to be cache misses. In a profile even trivial calls took a microsecond or two, and ten uncontended visits to the mutex took 20 µs.

## The regression

| Two nodes on two cores, one run each | Requests/s |
|---|---|
| 210a39d, whose `hot --plain` only toggles a seat | 5,412 |
| 0175f87e, the same section with shipping off | 4,675 |
| 0175f87e, `--in-place 100` | 3,808 |
| 034860e4, `--in-place 100` | 3,827 |

- **About half of that gap is the workload,** as far as single runs show. Its section now also counts in a `LongAdder`, which is a signal, and its threads still try a few offers. The nodes compiled for 47% of the warm-up, against 22%.
- The rest is spread over the rules that a visit to the engine has gained: waits for drafts, moments, and the check on lost updates. Only a turn's first thread was plain, so all others paid them at each access. We did not bisect the 1,600 commits.
- **Wrong guess: that 0175f87e had lost another 10 to 25%,** through `Routes.isOpen` being too long to inline. In three quiet pairs, 034860e4 served 3,286, 3,930 and 3,354 cold, and 0175f87e 3,780, 4,025 and 3,222.
  Warm they served 5,946, 8,318 and 7,924 against 7,884, 7,615 and 8,705. The rate doubles during such a run, so a small lag in warming up looks like a loss. `Routes.isOpen` is now split anyway.

## The changes

1. **A handle keeps its unsaved version.** Once a thread that depends on all of an object's overlays has read it, the handle has their result and their newest batch. Each release puts its own result there.
   A thread that depends on that batch reads and drafts with no mutex, and its check on lost updates ends at once. Whatever closes the handle drops the version, so there is no new list of events to keep true.
   - A failed batch used to give its heirs empty drafts, which would now race their own. They get a separate set of *spoiled* objects.
   - Versions for each thread, as runs have, would still need the engine for each first read and write. Those are four of the ten visits, and the coldest.
   - It costs every handle 8 bytes, by alignment.
2. **A grant no longer gives the lock to a sleeper.** The network thread took it for the first in the queue, which then waited for a processor behind three threads that spun for it. Now the first to wake takes it.
3. **Waiting threads yield in place of spinning,** for up to 400 µs. A woken thread often displaced the holder, and then spun on its processor. Explicit locks now keep threads awake too.

The nodes changed the variant every 134 ms within a run, so noise hit all alike. Cells are mean µs from grant to grant, warm, in three quiet runs of 8 nodes.
The realistic section is that of [linked-objects.md](linked-objects.md), on 20 cores that all processes shared.

| Variant | `hot` | Realistic |
|---|---|---|
| Before | 4,307; 3,660; 3,337 | |
| 1 | 3,330; 2,499; 2,278 | |
| 2 | | 7,523; 6,946; 7,607, for 22 sections |
| 1 and 2 | 2,950; 2,379; 2,109 | 5,937; 5,411; 6,113 |
| **And yielding, for 100 µs** | **2,565; 2,187; 1,954** | 5,899; 5,180; 5,778 |
| Yielding for 400 µs, with 8 awake that skip their first try | 2,769; 2,178; 2,138 | 5,840; 4,994; 5,218 |
| Spinning, and a woken thread skips its first try | 3,378; 2,851; 2,685 | |
| The same, spinning for 15 µs | 2,857; 2,296; 2,098 | |
| Spinning, with 2 awake | 3,137; 2,645; 2,423 | |
| Spinning, and batches gather for 3 ms | 2,792; 2,360; 2,086 | 5,981; 5,595; 6,268 |

We took 400 µs, since four realistic sections outlast 100, but did not time that apart on the quiet machine. These variants are in commit `d971eed9`.

**Wrong guess, from [moving-locks.md](moving-locks.md):** that yielding would cost a time slice when the processors are full. With four busy loops on the nodes' two cores, a turn of 25 took 2,918 µs spinning,
2,941 yielding, and 2,895 yielding for 400 µs. A turn of 3 took 820, 754 and 778.

## Not built

- **Turns that are bounded by the queue.** With 8 nodes that would allow 20 ms in place of 5, so we tried 25 ms. While the realistic section was cold, turns grew from 18 to 24 sections to all 25.
  They served 1.95, 2.74 and 2.04 sections a millisecond, against 2.01, 2.99 and 2.06. Warm, no turn reaches 5 ms. That does not pay for a message and a level.
- **One batch for a turn.** Its batches share a frame already. A release is now 3 to 4 µs, and one refusal would fail threads that came before it.
- **Waking all 25.** In a model with sections of 13 µs, any policy with four or more awake took 20 to 22 µs a section, and a plain chain of wake-ups 55. Waking an idle processor takes about 40 µs, and a switch on a busy one 9.
- **A return that rides behind a batch on several stripes.** It would save two hops, about a sixth of a hand-off by our estimate. But that batch may be turned away and sent again, and the lock must not move meanwhile.
  - A return that counts only if the batch is saved is unsound. A node that has not heard the result would claim the lock after a failover, and so would its next holder. Claims are taken on trust.
  - The sound form gives the grant up at once, and leaves a *bar*: the stripe grants the lock to nobody, and lends it to no speculation, until that batch is accepted or the node lifts the bar. A check-in declares its bars, and a needless one is harmless.
  - That rests on a new active waiting for every check-in, which [held-records.md](held-records.md) is about to end. So the bar belongs in that list of holders, and in its model.

## The floor

The chosen variant's hand-offs come to 9,700, 11,400 and 12,800 sections a second when warm, against 5,800, 6,800 and 7,500 before. After 16 to 34 s of running they come to about 6,300, against 4,200.

Whole runs, on two quiet machines of one kind, gave the following. The later commit has other work on the node and the server too, and only the earlier was traced. Each node got at least 0.97 of its share.

| Requests/s (p99, ms) | 0175f87e | c03655c0 |
|---|---|---|
| From 16 to 24 s | 3,780 (126); 4,025 (117); 3,222 (153) | 5,069 (80); 4,743 (89); 4,609 (101) |
| From 40 to 48 s, still rising | 7,884 (38); 7,615 (38); 8,705 (37) | 11,575 (33); 11,463 (30); 10,883 (36) |
| Three stripes, from 16 to 24 s | Not run | 3,610 (123); 3,516 (126); 3,417 (120) |

With the save in it, a hand-off costs about 1,100 µs apart from its sections: 200 for the grant's hop, 60 for its patches, 85 to wake a thread, 130 for the return and 600 for the save.
Free sections would therefore give 23,000 a second, and sections of 20 µs 15,600. **20,000 needs the lock to pass on before its save.** A section now takes about 33 µs with its share of the first two, which are the coldest.
While the nodes compile, the mean turn is half as long again as the median, whatever the policy. We suspect that a compiler's thread displaces the holder.
