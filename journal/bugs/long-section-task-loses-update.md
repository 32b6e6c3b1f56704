# A task of a very long section lost an update

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed.

**How it showed.** A section read 140,000 objects and a counter. Another thread added one under another lock, and the section's task overwrote that unrefused.

**Cause.** A full list presumes all further reads, but a task's check skipped its parent's presumed read.

**Fix.** It counts, as it does for the section itself.

**Test.** `UnseenChangeIT.aTaskAnswersForWhatItsSectionHasReadPastItsList`.
