# wait-after-dead-waiter (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed.** `wait()` on a healthy node threw `BatchRefusedException` while an earlier waiter's garbage was being freed.

**Cause.** A condemned bucket reads as empty, but a batch that changes it is refused.

**Fix.** The active logs a record that frees the bucket, just ahead of such a batch or part.

**Test.** `DeadWaitersTest`.

**Not chosen.** Freeing it as the batch is applied. An old log would then replay to a saved batch where its node had been told of a refusal.
