# Three verdicts of the record that are not explained

The record was checked at 0867371f, on one stripe and on four, while other work held the machine's load at 145 to 185 on 32 cores. Nothing was lost or answered wrongly. Each of these was seen once.

| Verdict | What happened | Likely cause |
|---|---|---|
| `failover`, four stripes, seed 30784 | After a mirror's cut had healed, its stripe changed its active four times in 6 s. Two calls took 13 s | Starved servers. The logs do not say why an election begins |
| `recovering`, the same run | A rendering that takes four nested locks was served 73 s after a cut had healed | A convoy on those locks. It is not known why one node's waiters fared worse than the others' |
| `trylock`, one stripe, seed 8033 | Two tries failed with no holder in the record, each within 0.4 s before a node was killed | The load logs a hold only once it is over, so a killed holder leaves no line |

Seed 30784 was played again at a load of about 20. It kept `failover` through the cut mirror, but ended there, at its second fault, over [virtual-holder-stalls-deep](../bugs/virtual-holder-stalls-deep.md). So it is no control for the convoy.

**Later runs.** Seed 8033 kept `trylock` through a whole deck at 2fc32166. Seed 30784 kept `recovering` through a whole deck at 17d87d58, which has the fix for the virtual thread. It broke `failover` again: see [elections-repeat-on-busy-machine](../bugs/elections-repeat-on-busy-machine.md).
