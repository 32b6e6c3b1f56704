# The past is read in slices, and kept only for those who can read it

## The problem

Three bugs had one cause: a reader of the past made the active do work that grew with something other than its answer.

| Bug | The work grew with |
|---|---|
| [slow-readers-freeze-stripe](../bugs/slow-readers-freeze-stripe.md) | The object's size, times its changes, times the callers |
| [many-snapshots-stall-stripe](../bugs/many-snapshots-stall-stripe.md) | The open snapshots, for each opening |
| [short-snapshots-starve-report](../bugs/short-snapshots-starve-report.md) | All snapshots that had ever opened beside a long one, in memory |

## The rule

A request does work worth 128 KiB of moved bytes in its own turn. What needs more is set aside, and all such reads share 4 MiB of work at the end of each pass. A pass follows at once while any is left.
That covers rewinds, a map's changes since a moment, and a snapshot's count of a map. Ended snapshots' versions are forgotten in slices too.
One step can overdraw: copying one body, as for any fetch, or undoing one note, as for the batch that made it.

## Options

Only the chosen ones were built. They landed together, so no gain was measured alone.

| For old versions | Verdict |
|---|---|
| Fold all notes into one list of ranges | The ring's 128 MiB can hold 30 million ranges, which a small Java heap cannot |
| **Fold notes in pairs of like length, and move the body when they reach a 64th of it** | Chosen. 500 changes to a deque cost under five times its size, where they cost 500 times |
| Only fold | A hot counter has no size to speak of, but up to millions of notes for each caller |
| Keep the last few rebuilt versions | Callers of a busy object have different stamps, and so different versions |
| **All who wait for an object share one rewind, latest stamp first** | Chosen. One rewind is under way at a time, and each node may have one version waiting for room |
| Leave a long read at the head of its node's backlog | That node's grants would wait behind it |

| For snapshots | Verdict |
|---|---|
| Sweep all versions when the room runs out | One pause for up to 800,000 versions, again and again near the bound |
| Give each version to one snapshot, and find it another when that ends | Quadratic for one order of closing or the other |
| **Each stamp has a heap of versions, which merges into that of the stamp before** | Chosen. The versions that the heir cannot read are at the top |

A snapshot on several stripes needs every version until it has its stamp. If those take most of the room, it is let go before an older one.

## What is left

- Long reads wait in one line, so one over a very hot object delays the others.
- Snapshots at many different stamps, all open over a large and busy object, each keep a copy. Past 128 MiB the oldest goes, even if it needs little.
- Each cycle of garbage collection lists the kept versions in one piece, and a lost node's snapshots close in one piece.
