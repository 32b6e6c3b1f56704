# The simulator's seat rush let any run fail

- **Found by:** a model-run reading of the checks' history.
- **Cause:** for a test that spoils a run on purpose, a serving thread undid its call after any `HeapException`. So a false refusal failed no test.
- **Fix:** only a `BatchRefusedException` is allowed: once after each spoiled call that the thread has served, or on a node whose own step was made to conflict.
- **Test:** `SeatRushTest` passes with the stricter rule. The product did not change.
