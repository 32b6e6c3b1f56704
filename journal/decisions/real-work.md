# Counting a server's real work

**Problem.** Bytes of log stood for work in four places: a mirror's progress, a pass, a node's window and the bound on a replay. They say nothing of a starved process, or of 100 bytes that move 20 MB.
That gave [long failovers](../bugs/lagging-mirrors-slow-failover.md), [failed switchovers](../bugs/switchover-to-starved-mirror.md), [stalls](../bugs/large-deque-stalls-stripe.md) and [slow restarts](../bugs/small-changes-make-long-replay.md).

## Mirrors go by time

A mirror times its own backlog. It uses the `fit` flag and the position in `Progress`, which every release reads. So no level is needed, and a new mirror protects an old active's stripe too.

| Option | Judgement |
|---|---|
| Send the applied position, and let the active judge | Not built. It needs a new level, and the active cannot know what the rest would cost |
| Confirm nothing until the backlog is short | Not built. If the other mirror fails, saves stop for as long as the backlog lasts |
| Confirm at half the pace of applying, and what is saved at once | Chosen. In the simulator, with mirrors that apply 1,000 of 2,000 records a second, over 800 a second are saved, and a failover takes under 3 s |
| Only prefer the fit mirror in an election | Not enough, since the longer log must win. So the active keeps an unfit mirror's log the shorter one |

## The store goes by bytes moved

That count is the same on any machine, so tests can bound it. The front cannot know a batch's cost before it is applied, so it uses each large object's latest costs, and at least a 64th of its size.

| Option | Judgement |
|---|---|
| Only end the pass sooner | Not enough. Other nodes' batches would still lie behind all that work in the log |
| Charge each change the object's whole size | Not built. Additions at the end are cheap, and would be saved two at a time |
| Store a large body in pieces | Not built. It would remove the cost, but changes how every reader finds a body |
| Move in place, and let the offsets follow their slots | Chosen, beside the turns |

The last one by itself, in processor time of the store alone, for 400,000 strings in 20 MB. One run on a crowded machine:

| Change | Before | After |
|---|---|---|
| Drop the first and add one | 30.6 ms | 1.2 ms |
| Replace the middle one with another length | 5.6 ms | 2.3 ms |
| Add one | 4.5 µs | 4.7 µs |

**A wrong guess** was that holding batches back is safe on one stripe, since several stripes do it. There a lock's return may ride behind an unsaved batch, and a speculation relied on that batch being earlier in the log.
Random runs in which every object counted as large showed it in 2 of 18 seeds: the holder's batch was refused. A speculation now waits for such a return while any batch awaits its turn.

**Left:** a [huge batch](../bugs/large-batch-stalls-stripe.md) is still applied in one step, and a pass ends only between blocks.
