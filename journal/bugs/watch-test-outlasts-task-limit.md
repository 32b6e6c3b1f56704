# `WatchIT` failed in CI on a slow machine (the test was changed)

- **Found** by CI, on one stripe and on three at once. Its message was not kept. Both runs were long, and tests beside them took three times as long as usual.
- **Likely cause:** one task makes about 26,000 round trips in a row, which took 42 s on a loaded machine, and a test node's task has three minutes. It did not repeat in 15 runs.
- **Change:** the test waits for as long as the node goes on fetching. Its workload and its assertions are the same. The runner now ends with the first lines of each failure.
