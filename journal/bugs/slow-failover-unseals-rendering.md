# slow-failover-unseals-rendering

The check of the promises found it on four stripes, with seed 1046272672, as one active was frozen. Renderings on three nodes began 1.0 to 2.2 s into
the failover. They showed two moments, and two printed half of one atomic batch. With no fault, 0 of 43 such renderings tore.

A rendering is sealed only if every stripe answers its first round trip, and it gave up on a stripe as soon as that lease lapsed. A failover that
outlasted the lease therefore unsealed it. That cause was found by reading: a small program on real processes did not reproduce the tear.
`RenderingScenariosTest.itStaysSealedThroughAFailoverThatOutlastsTheLease` shows the lost seal.

| Option | Verdict |
|---|---|
| Stay sealed, and ask the missing stripe when the rendering first locks there | Unsound. Its answer cannot say whether a change came before the rendering began |
| Wait for every stripe | A rendering that needs only healthy stripes would fail in an outage |
| **Wait by the rule that `Heap.connect` has:** 10 s while two of the stripe's servers answer, and otherwise 3 s | Chosen. Past that the rendering is unsealed, which is the stated limit |
