# dropped-debit-is-saved: fixed

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed:** a block debited an account and called a delegated method. After a pause, the exception said that the debit was
dropped, and it was saved.

**Cause:** a delegated call first saves its caller's drafts, and a later failure could not tell.

**Fix:** the rule of [saved-transfer-throws](saved-transfer-throws.md): that save counts, so the thread gets
`PartlySavedException`. Running such calls in place was not chosen, since the hot lock would move.

**Test:** `PartlySavedIT`. **Cost:** none.
