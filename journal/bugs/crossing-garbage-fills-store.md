# Garbage that refers to another stripe fills a store beside a long chain (open)

- **Found by:** an independent, model-run test of the core, in one run on busy cores.
- **Shows:** beside a chain of 200,000 objects, 989 of 7,854 writes were refused in a store that was a third full of live data. With garbage that refers to nothing, none was. A chain of 100,000 passed twice.
- **Cause, by reading:** the shortened cycles of [long-chain-starves-garbage](long-chain-starves-garbage.md) keep such garbage, and two may run in vain before a whole one.
- **Test:** none yet.
