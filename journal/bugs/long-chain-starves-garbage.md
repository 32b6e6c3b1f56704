# A long chain across stripes slowed garbage collection until the store filled (fixed, but for a trip at each link)

**Found** by an independent, model-run test of the servers.

**Showed:** on two stripes, 100,000 events each referred to the one before. A cycle took about 30 s, and a third of another program's writes were refused by a store that was mostly garbage.

**Cause:** at each link that crossed stripes, marking waited for one slice to follow it and another to send the next id. A tick has 1 to 24 slices, however little each does.

**Fix:** a stripe follows the ids that it is told at once, and sends on what they lead to. That is charged by the steps that it takes, up to an idle tick's 4,096, and ends for the tick as soon as there is a backlog.

**Test:** `LongChainGarbageTest`. A chain of 20,000 took 3,336 ticks, and now takes under 100.

**Cost:** up to 0.8 ms more of each 5 ms on a busy stripe, while it follows such a chain.

**Left:** each crossing still takes one trip over the network, so a store needs room for the garbage of that time. Ending that needs each stripe to publish which foreign ids each of its objects reaches, in new messages. That was not tried.
