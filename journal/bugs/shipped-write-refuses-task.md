# A correct write was refused over a shipped one

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed. A task was refused for overwriting its own parent's shipped write. It answered for the parent's reads, but did not know the parent's shipped writes.

[The page on shipped writes](shipped-write-excuses-later-change.md) has the cause and the fix. The test is the case `shipped-write-refuses-task`.
