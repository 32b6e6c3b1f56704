# A correct write was refused over a shipped one

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed. Just after a failover, a release was refused for overwriting the thread's own shipped write, though every field had one lock.

[The page on shipped writes](shipped-write-excuses-later-change.md) has the cause and the fix. The test is the case `shipped-write-refused-in-failover`.
