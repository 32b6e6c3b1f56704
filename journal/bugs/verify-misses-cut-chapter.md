# `verify` passed a chapter that was cut between two moments (fixed)

- **Found** by a model as a lead, and shown on real processes by an independent, model-run test.
- **Showed:** an older chapter had lost its second half, and `verify` called the archive sound.
- **Cause:** only the last chapter's length was recorded.
- **Fix:** the head has every chapter's length, after the part that release 0.3.0 reads. So both releases read and continue the same archive.
- **Not chosen:** a length at the start of the next chapter, which that release would call damage.
- **Cost:** 8 bytes for each chapter. A chapter that release 0.3.0 has ended has no recorded length.
- **Test:** `ArchiveTest.anOlderChapterThatIsCutBetweenTwoMomentsIsReported`.
