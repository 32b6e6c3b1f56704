# A test of bytes charged one change for two notes

Found by CI, where `TrafficIT.oneChangeInAHundredThousandShipsAboutOneElement` measured 130 bytes against its limit of 128. It had measured 119 in every run before.

**Cause.** The test changes a `CopyOnWriteArraySet` inside the set's monitor. The change takes an inner lock, so the node tells the stripe that the outer block is partly saved,
and withdraws that note after the block. The withdrawal waits for the next frame or tick, and takes 11 bytes in a frame of its own. It falls before or after the test reads the count.
A log of the frames of 41 adds showed 106, 117 or 128 bytes for the same change: no withdrawal, one, or two. With a costly first try and two tries of two, the median of five has two.
The product sends the same for each change, so the test was wrong. My first guess, `keepLocks` for a slow section, has the same size and was not in the log.

**Fix.** Each of the five tries is now two changes, and the limit for one change is the same. Two changes in a row can hold three withdrawals at most, which makes 125 bytes each.
The usual figure is still 119, so a change that grows by ten bytes fails as it did before.
