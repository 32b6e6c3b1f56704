# A concurrent map held two equal keys

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **How it showed:** `get` missed, and `putIfAbsent` made a second entry, for a program's own `Map.Entry`, a record whose accessor copies an array, and registered values that are equal but have different texts.
- **Cause:** each was placed by something other than what its `equals` compares.
- **Fix:** the first two are refused. Placing them otherwise would move stored keys. For the third, `KeyTexts` lists each such key in a second table, by `hashCode`. A miss or a new key that finds an equal one there, with another text, throws.
- **Test:** `EditedKeysIT`, `KeyTextsIT`.
- **Cost:** For a key with a registered value, a second bucket at each miss, insertion and removal, and one batch for each key of a bulk change.

`registerValue` asks that equal values give equal text, and one value cannot show that they do not. Refusing all such keys would stop programs that are right. Trying variants of a text would call the program's parser with invented input, which for an `InetAddress` is a look-up in the DNS.

**Where the list cannot help.** It lacks the keys that an earlier release stored, and cannot find those whose `hashCode` differs between JVMs. Its first key is now kept with its hash, so each node can tell.
Where they differ, a miss walks the map and compares each key, and insertions take turns, [except in an atomic body](turn-to-add-text-deadlocks.md). Each node walks an older map once.

The commit "Try walking the whole map for an equal key where its list cannot find one" did that at any size. With `MathContext` keys, which are right today, on a busy machine:

| Keys | A miss, without and with | An insertion |
|---|---|---|
| 100 | 0.2 and 4.5 ms | 12 and 16 ms |
| 2,000 | 0.1 and 16 ms | 6 and 45 ms |

That is 6 µs a key, so filling a large map would take quadratic time, in programs that keep `registerValue`'s rule. So the walk stops at 1,024 entries, and in an outage. 
Refusing such a large map would stop those same programs.

**The next fix** replaces all those walks. Where hashes differ, or the map is older than its index, the keys go in one shared `HashMap`, which each node hashes for itself. One walk fills it.

The index used to change in the key's own batch. So an atomic body kept its lock, which took a timer and [a way to give up](turn-to-add-text-deadlocks.md), and others could not see the body's key.
A key is now saved in the index first, on a strand of its own, and is dropped by a later write once its bucket is seen to lack it. An entry is only a hint, which the bucket confirms.

| Option | Why not |
|---|---|
| One object for every such map | Simplest, but a right program with millions of `InetAddress` keys would meet its 32 MB |
| Drop the entry with the key | If the removal were then refused, the map would have a key that the index lacks |

**Cost.** One more save for each such key that is added or removed.

**An attempt to break it** filled the one object. The refusal advised "a ConcurrentHashMap, which has no such limit", so it has a message of its own.
A map can also pass 32 MB on its first node, before a second shows that hash codes differ. Its keys can then be found and copied, but an addition or a miss throws. `KeyTextsIT` has both cases.

## Every key is checked

Each node tested its hash code on the first key of each class. A class whose hash differs between JVMs for only some values passed that, and those values were doubled.

No sample can do. `hashCode` and `equals` are the program's own code, and the JVM that stored a key may be gone. So before it misses, a node must have hashed each stored key itself.
It need not remember them, if it agrees. `HashCheck` walks the index once, outside the guard. After that it reads only the buckets that `IndexLog` lists as new.
The first hash that differs moves the index to one object, as before.

| Option | Why not |
|---|---|
| Test more keys, or the key that is sought | The sought key's hash on the other JVM is unknown |
| Prove from the code that a hash is the same everywhere | Calls into the JDK and libraries defeat it, and all that it cannot prove would meet the 32 MB |
| Several shared `HashMap`s, which each node hashes for itself | Every node would hold every key |
| A ring of fixed size for the log | A node that seldom misses would walk a large map each time. The log is kept as long as the index, so a walk never costs more than the entries that it replaces |
| Log and index in separate batches | A walk between the two passes over the key |

The log's length must be read and raised under one lock, so additions now take turns at the map's guard. The index's bucket is locked *outside* the guard, and the log's last page is in the header.
So the guard's release publishes, and the next thread goes on while that batch is being saved.
A node counts entries as checked only after that release: until then the last ones may be refused, and their numbers used again.

**Cost,** with 3,100 `InetAddress` keys. It is one run of each on four cores of a busy machine, so only the last row is beyond the noise. Keys with no registered value never reach this code.

| | Before | After |
|---|---|---|
| An addition, one thread | 8.7 ms | 7.8 ms |
| An addition, eight threads of one node | 1.9 ms | 2.3 ms |
| A miss of a new key | 1.8 ms | 1.3 ms |
| A second node's first miss | 93 ms | 294 ms |

Additions from several nodes at once also move the guard each time. That was not measured.

**An attempt to break it** began with a map that already had two equal keys. The one object kept one of them, so after that one's removal the other could be doubled again.
Such a key's place is now `SEVERAL`, which refuses any miss or addition of an equal key, even once both have gone.
`KeyTextsIT` has that, two nodes that add equal keys at once, and a node that is behind by part of a page, by full pages and by dropped ones.
