# Garbage that referred to another stripe filled a store beside a long chain (fixed)

- **Found by:** an independent, model-run test of the core, in one run on busy cores.
- **Showed:** beside a chain of 200,000 objects, 989 of 7,854 writes were refused in a store that was a third full of live data. With garbage that refers to nothing, none was.
- **Cause:** the shortened cycles of [long-chain-starves-garbage](long-chain-starves-garbage.md) took every object that refers to another stripe as live. And after two that freed little, as when live data grows, the next followed the whole chain, however the store filled.
- **Fix:** they take one in eight, and another sample each time. That still cuts a chain into short pieces, and the rest of the garbage goes. The third cycle too is cut short, once a quarter of its room is gone, and at least 1 MB.
- **Tried first,** on real processes with busy cores: one in 64 left 796 of 7,226 writes refused, since its cycles took 7 to 23 s. One in eight without the rule for the third cycle left 383 of 7,753.
- **Cost:** garbage that dozens of such objects all reach, such as a dropped chain, still needs a whole cycle. If the store grows too fast for one, that now comes only when it is full.
- **Test:** `LongChainGarbageTest`, in which 929 of 4,000 writes were refused for the first cause, and 2,168 of 6,000 for the second.
