# A long chain across stripes slowed garbage collection until the store filled (fixed)

**Found** by an independent, model-run test of the servers.

**Showed:** on two stripes, 100,000 events each referred to the one before. A cycle took about 30 s, and a third of another program's writes were refused by a store that was mostly garbage.

**Cause:** at each link that crossed stripes, marking waited for one slice to follow it and another to send the next id. A tick has 1 to 24 slices, however little each does.

**First fix:** a stripe follows the ids that it is told at once, and sends on what they lead to. That is charged by the steps that it takes, up to an idle tick's 4,096, and ends for the tick as soon as there is a backlog.

That took a chain of 20,000 from 3,336 ticks to under 100. But each link still took a trip over the network, and on a very busy machine the store filled all the same: 225 of 3,665 writes were refused.

**Second fix:** marking too much is safe. A stripe that is following a long chain, and is running out of room, takes all its objects that refer to other stripes as live. The chain's pieces are then marked side by side.
After two such cycles in a row that free little, the next follows the chain to its end.

**Not tried:** having each stripe publish which foreign ids each of its objects reaches. That is exact, but needs new messages.

**Test:** `LongChainGarbageTest` has one for each fix.

**Cost:** up to 0.8 ms more of each 5 ms on a busy stripe, while it follows such a chain. Garbage that itself refers to another stripe still waits for a cycle that follows the whole chain, so a store needs room for that much of it.
