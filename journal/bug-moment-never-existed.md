# A moment showed a write, but not one that had returned before that began

Open. The fix for [old moments](bug-old-moment-after-outage.md) was tried against it, and bounds the missing write's age at one lease.

**How it shows.** On several stripes, while nodes are cut from different stripes. Two nodes write on two stripes, one after the other, with no link through the heap. A call sees the later write and not the earlier.
No batch is torn, and no cause is missed.

**Why it stays.** Nothing passes between the two writes, so the stripes see the same messages whichever came first, and give the same stamps. Only a stamp that both stripes have confirmed as their latest
is right for both orders. A call would have to hear from every stripe that it may read before its first read, and so would stall whenever any stripe is away. `heap.snapshot` does just that.

**Test.** `StripeMomentScenariosTest.aMomentThatShowsAWriteShowsThoseThatHadReturnedBeforeItBegan`, which is expected to fail.
