# A `compute` saved its function's writes twice, or without its entry (fixed)

- **Found** by an independent, model-run test of the shared collections.
- **Showed:** another node cleared the map in an atomic body and died. Four calls returned, and their functions had lowered the stock by five.
- **Cause:** a load that has waited 1 s for such a body lets its key go, since the body may need it. That saved the function's writes without the entry. If the clear was then undone and another thread had stored the key, the function ran again.
- **First fix:** a function that had written did not run again. The call threw `LaterBatchRefusedException`, after its writes were saved.

## Options

None but the last was built.

| Option | Why not |
|---|---|
| Keep the key until the body ends | It deadlocks every body that clears a map and fills it again |
| Store at once, and list the bucket for the body to remove | It needs a new lock, an order for it, and a level |
| Store at once, and let the load remove its entry if the clear is saved | Readers, and the body itself, see an entry from before the clear. If the load's node dies, it stays |
| Have each load wait for the body before its function | Not enough alone. The first load began before the clear, and the two still race for the key once the body ends. A `put` or `merge` has no function, and reads no count |
| Have every addition read the count | A further lock for each new key, and a round trip for each small map |
| **Park the entry in its bucket** | Chosen |

## Parking (`ParkedEntries`)

The load writes its entry into the key's own bucket, in the batch of its function's writes, under another owner. No read, count or walk of the map sees it, in any release, so it needs no level.
Whoever next writes that bucket finds it there, and so knows to wait for the body **before** it runs a function or tests the key. It then stores the entry if the count of clears is unchanged, and drops it otherwise.
The body itself sees its own count, and drops the entry in its batch, which an undo takes back. `putAll` replaces it. A `clear` drops all that are parked, or a dead node's entry could come back after it.

This deleted the second run of a function, and the marker for functions that may run only once.

- **Failed on the way:** the `clear` first looked for parked entries on its caller's strand. Their owner is younger than that call's moment, so a map's first such body threw.
- **Cost:** a write looks at the keys of a bucket that has two entries or more. A `clear` reads the map's header, and makes one more scan if it has ever overtaken a load.
- **During an upgrade,** an older node can store the key without looking. The load then throws, as before.
- **Test:** `UndoneClearIT`.
