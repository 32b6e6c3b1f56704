# An error ended an executor's dispatcher unnoticed (fixed)

- **Found by:** an independent, model-run test of the suspected bugs.
- **Showed:** after a moment with no memory, a node stayed in the heap, but two of its eight executors ran no more tasks.
- **Cause:** only the node's own lasting threads were watched, and not the runtime's.
- **Fix:** `CoreRunner.lastingThread` makes them all: dispatchers, workers, the sweepers of caches and identities, the keepers of permits and the clock, the slow log and the inspector. If one's work throws, the node leaves the heap, and each call says why.
- **Cost:** a node now leaves after such a moment, where it had gone on in part.
- **Test:** `HarmfulTasksIT.aNodeLeavesTheHeapIfAnErrorEndsAThreadOfItsExecutor`.
- **The case that showed it** ran once after the fix, on three crowded cores. In seven tries the node left the heap. In the eighth it printed nothing within the case's 60 s, and the cause of that is not known.
