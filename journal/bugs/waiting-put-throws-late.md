# A skip list's waiting `put` throws only at the save (open)

A `put` whose result is unused [waits for its block](inner-write-splits-block.md). If its key is of the wrong class, the section fails at its save and names the `ClassCastException`, where one JVM throws at the call.
A read for each such `put` would find it at once.
