# Copies of a time or a decimal lose entries in weak and identity maps (open)

It came with [keeping dates and decimals as bytes](../decisions/light-values.md), in 03d5de24. 034860e4 passes both of its expected failures in `EvictedValuesIT`.

A node used to keep a weak entry for each such value, and so gave out one instance of it. Those entries were 148 MB of a node's 630 in `shop`. Now each read may make a copy, and the node does not know which copies the program still has.

| Case | Lead, not built |
|---|---|
| A time was hashed before its store, and its copies have another identity hash | Keep a weak entry for only those times. Few are hashed |
| A weak reference to one copy is cleared while the program has another | Never clear it while the value may be stored, which trades the wrong answer for memory. Or go back to weak entries for a class once the program makes a weak reference to one of its instances, which misses copies that were read earlier |
