# `roots` and `tasks` missed what had just moved (fixed)

- **Found** by an independent, model-run test of the operator's tools.
- **Showed:** during a move, `roots` showed 259 of 3,000 roots, and exited with 0.
- **Cause:** a command kept its first table of partitions, and a stripe answers for a partition that has left as if it were empty.
- **Fix:** `roots`, `object`, `tasks`, `locks`, `hot-locks`, `set` and `remove` read inside `Actives.betweenMoves`. It reads again unless every partition had one owner, with one tenure, before and after. `usage` has that stricter test too: its own passed a partition that was between owners, or had left and come back.
- **Cost:** two more questions to each active. Beside moves that never leave it time, a command fails after 20 s.
- **Test:** `MovesIT.aMoveMisleadsNeitherACommandThatIsReadingNorTheHeapsClock`.
