# A concurrent map held two equal keys

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **How it showed:** `get` missed, and `putIfAbsent` made a second entry, for a program's own `Map.Entry`, a record whose accessor copies an array, and registered values that are equal but have different texts.
- **Cause:** each was placed by something other than what its `equals` compares.
- **Fix:** the first two are refused. Placing them otherwise would move stored keys. For the third, `KeyTexts` lists each such key in a second table, by `hashCode`. A miss or a new key that finds an equal one there, with another text, throws.
- **Test:** `EditedKeysIT`.
- **Cost:** For a key with a registered value, a second bucket at each miss, insertion and removal, and one batch for each key of a bulk change.

`registerValue` asks that equal values give equal text, and one value cannot show that they do not. Refusing all such keys would stop programs that are right. Trying variants of a text would call the program's parser with invented input, which for an `InetAddress` is a look-up in the DNS.

**Where the list cannot help.** It lacks the keys that an earlier release stored, and cannot find those whose `hashCode` differs between JVMs. Its first key is now kept with its hash, so each node can tell.
Where they differ, a miss walks the map and compares each key, and insertions take turns, [except in an atomic body](bug-turn-to-add-text-deadlocks.md). Each node walks an older map once.

The commit "Try walking the whole map for an equal key where its list cannot find one" did that at any size. With `MathContext` keys, which are right today, on a busy machine:

| Keys | A miss, without and with | An insertion |
|---|---|---|
| 100 | 0.2 and 4.5 ms | 12 and 16 ms |
| 2,000 | 0.1 and 16 ms | 6 and 45 ms |

That is 6 µs a key, so filling a large map would take quadratic time, in programs that keep `registerValue`'s rule. So the walk stops at 1,024 entries, and in an outage. `soItIsInALargeMap` is expected to fail.
Refusing such a large map would stop those same programs.

**Left to try:** listing a large older map's keys in the heap, once. It would write an entry for each key at the upgrade. Where hashes differ between JVMs, nothing: only `equals` can find the key, and that takes the walk measured above.
