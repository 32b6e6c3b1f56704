# The simulator's checker took two stripes' moves for one

- **Found by:** a fresh seed, `--stripes 3 --replay 5310900000646`, at 40edb0c6.
- **Shows:** `NO_FAILURE_WITHOUT_CAUSE`, for a `LeaseExpiredException`.
- **Cause:** the exception was right. The node was cut off for 6 s and had expired, and its thread's lock had moved from stripe 2 to stripe 3. Just before the cut it had agreed to a move from stripe 1 to stripe 0. Each source numbers its own moves, and these two got the same tenure. `GrantLosses` kept agreements by tenure alone, so it thought that the node had agreed to both. The node itself keeps them by source.
- **Fix:** the checker keeps them by source and tenure. The product is unchanged.
- **Test:** `MoveScenariosTest.twoSourcesMayUseTheSameTenure` scripts both moves, and checks that their tenures are equal. Without the fix it shows the same error. It replaced a replay of the seed, which new kinds of fault had led to a run with no finished move.
