# A moment showed a write, but not one that had returned before that began

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed as far as the servers' clocks agree. For the rest no fix is possible.

**How it showed.** On several stripes, while nodes were cut from different stripes. Two nodes wrote on two stripes, one after the other, with no link through the heap.
A call saw the later write and not the earlier, which was up to 3.7 s older. No batch was torn, and no cause was missed.

**Cause.** Stamps only counted records. A stripe that heard nothing of the other fell behind it, and gave a late write a low stamp.

**Fix.** On several stripes a stamp is at least the date, at eight stamps to a microsecond. A ceiling is now a second ahead.
A wrong date harms nothing else: stamps still rise with all that a stripe is shown, and a date past 2150 counts as that year.

**Test.** `StripeMomentScenariosTest.aMomentThatShowsAWriteShowsThoseThatHadReturnedBeforeItBegan`. The simulator's seeds from 10^12 on have running calendars that disagree.

**Cost.** Stamps take 7 or 8 bytes on the wire and in the log. A stripe that is shown new stamps logs a ceiling twice a second. After an idle second, its first grant or read behind another stripe waits for that save.

**What remains, and why.** The order can still be wrong where two actives' dates differ by more than the time between the writes, or within a second of a failover, since a new active starts at the ceiling.
Take a write W on stripe 1, and writes X and Y on stripe 0, with the stripes and their writers cut apart. A call reads X, Y replaces it, and the call then reads W's object.
If W returned before X began, the call must see W. If W began after Y returned, it must not. With clocks that are set to suit, every process gets the same messages at the same readings in both runs, so no answer is right in both.
That leaves making W wait for stripe 0, or the call's first read for stripe 1, which `spared` forbids; or throwing in both runs. But a slow link looks the same as the cut, so any call over two stripes beside a writer might then throw, which `quiet` forbids.
`heap.snapshot` waits for every stripe, and is right with any clocks. `oneWhoseStripesDisagreeOnTheDateCanMissAnUnrelatedEarlierWrite` shows the limit, `moment-never-existed`. One JVM allows the same, since nothing orders that write before the read (JLS 17.4.5).
