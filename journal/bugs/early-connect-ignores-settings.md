# An early `Heap.connect()` ignored Spring's settings (fixed)

- **Found** by an independent, model-run test of the Spring Boot starter.
- **Showed:** a filter's bean called `Heap.connect()`. The node joined the heap that a source of lower rank named, and not that of `--oneheap.servers`.
- **Cause:** the starter handed its settings over only as it made the `Heap` bean.
- **Fix:** it does so before any bean is made, also for a `Heap` bean of the program's own. A node that has joined earlier still, as in `main`, compares its settings with Spring's, and refuses to start if they differ.
  Lists of servers agree if they have one in common.
- **Cost:** a second context in one JVM can no longer name other node settings, which it used to ignore.
- **Test:** `EarlyConnectIT`.
