# Garbage that referred to another stripe filled a store beside a long chain (fixed)

- **Found by:** an independent, model-run test of the core, in one run on busy cores.
- **Showed:** beside a chain of 200,000 objects, 989 of 7,854 writes were refused in a store that was a third full of live data. With garbage that refers to nothing, none was.
- **Cause:** the shortened cycles of [long-chain-starves-garbage](long-chain-starves-garbage.md) took every object that refers to another stripe as live.
- **Fix:** they take one in 64, and another sample each time. That still cuts a chain into short pieces, and the rest of the garbage goes.
- **Cost:** a shortened cycle follows up to about 1,000 links one by one. Garbage that hundreds of such objects all reach, such as a dropped chain, still waits for a whole cycle.
- **Test:** `LongChainGarbageTest.garbageGoesThoughEachLinkTakesATick`, in which 929 of 4,000 writes were refused.
