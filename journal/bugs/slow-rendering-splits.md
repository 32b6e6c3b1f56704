# Why slow sealed renderings showed two moments

**The problem.** [The check of the promises](../decisions/checking-the-promises.md) found eight sealed renderings of 4 to 8 s that showed two moments, with no exposed block inside as they began.
Seven were in faults, and one in none. The guess was that the judge dated their round trip too early. That was wrong: both causes were in the product.

## The evidence

A temporary patch tagged each entry of a lock's `Exposures` with its origin, and had the node print the entry for which a rendering of the `shown` cells gave up its moment.
Both runs had two stripes, five cores, seed 468216807, and a deck of failovers, switchovers, frozen nodes and brief cuts.

| A new moment, for | Before: 348 renderings, 12 faults | After: 312 renderings, 11 faults |
|---|---|---|
| A block that was dated before the round trip | 22 | 24 |
| A new active | 9 | 8 |
| A lock that was taken back from its holder | 4 | 4 |
| Two blocks that counted as one | 3 | 0 |
| No seal | 2 | 0 |
| *Violations of `moment`* | 2 | 0 |

Both violations were for a new active, and had begun their round trips within 26 ms. After the fix, 55 of all 520 renderings started again.
On so few cores the judge has an excuse at some lock for nine renderings in ten, so its verdict says less than the tests do.

The old records agree. Each of the seven overlapped a switchover, a failover, or a node that was frozen or cut off for over a lease. Replaying the eighth's blocks through the old merging
joined one that entered 769 ms before the rendering to three that entered 711 to 1,022 ms after it began.

## Merging came too soon

A lock kept eight blocks, but over its whole life, so old ones took most of the places. Six new blocks were enough to merge across a rendering's start.
Now the latest eight are exact, and four more cover the past. A lock that has been exposed takes 64 more bytes for each of its two logs, and its grants up to four more entries. The cost in time was not measured.

## A fault loses the blocks' times

A new active, or one that takes a lock back, must assume that every block so far was exposed long ago. A node with a new connection cannot compare its start with the active's clock.
These options were reasoned, not measured.

| Option | Result |
|---|---|
| Keep the moment | It may pass the block that set the rendering off, which no JVM does |
| Throw | `moment` allows it, but `quiet` says that such a fault only stalls calls |
| Save the times with each batch | It costs every exposed write, and misses a block that writes nothing. A node that dies with a cached grant has told nobody of that one |
| Start the rendering again | Chosen. A sealed rendering has changed nothing shared, and a result can be dropped |

It runs to its end first, since an exception would pass through the program's handlers and Jackson's. An unshared top object must have no state that the rendering could have changed.
That showed a hole in the seal: a write to the object that the caller had written last skipped the node, and did not break it.

**What is left** is `fault-splits-streamed-rendering`. Output in a caller's stream or generator cannot be taken back, nor can what a mutable unshared object has done.

**Starting again at every exposed block** was not chosen. If the second run keeps the first one's start, it ends, but may show a batch that has heard from a running block, and not that block.
If it counts as new, it is right, but may never end beside a busy writer. A few tries would make such splits rarer, and promise nothing.

**The judge** now takes a rendering to begin when its node logged the last start, if a fault was under way. Its other bounds are as they were. It still finds both violations in the record from before the fix.

**Tests.** `RenderingsInFaultsIT`, and `ExposuresTest.theLatestEightBlocksAreNeverOwedToAnEarlierTime`.

## One more

At ca53b426, on four starved stripes with seed 244182775, one sealed rendering of 2,728 printed half of a nested batch. It took 30.3 s, and did not start again. **This is open.**

- Its first three cells fit a moment about 24 s after its start, and its last cell one about 29 s after. It probably waited those 24 s for its first lock, and took a new moment and a new seal there.
- If so, the last split is by design, since an exposed block entered that lock at 24.7 s, on a node whose writes then took 3 s.
- The first is not explained. That lock's first exposed block entered 6.7 s after the start, on a node that took up to 5.6 s for a write. It could be dated that early only if the lock's return was seconds on its way.
  The judge allows only for the delay at the rendering's start, and the record has no times of returns.
- The rule on 1,000 renderings with no lock is ruled out, and the round trip's limit of 10 s is unlikely.

The next step is to log the owed exposure's time and origin in `Sections.fitMomentTo`, and to repeat the starved run.
