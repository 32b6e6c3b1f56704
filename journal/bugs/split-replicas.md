# split-replicas (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed.** Between a stripe's promise and the verdict, the active acknowledged a batch with an old base on a doubted object. Its mirrors refused it.

**Cause.** The check of bases read the stamp as readers see it, and only the active hides doubted objects while it expects a verdict.

**Fix.** The check reads `savedStamp`, which rests on the log alone. Nothing else that applying calls looks at what is expected.

**Old logs.** That alone would replay an old log to the mirrors' result, and lose the acknowledged batch. So a promise now ends in one more byte.
While a promise without it stands, every server skips those bases, as the old active did. Snapshots carry that state.
The old active also hid objects while the promise, or its lapse, was on its way through the log. The log does not say when, so a batch in those milliseconds replays as the mirrors had it.

**Tests.** `SplitReplicasTest`, `EarlierPromiseTest`.

**Not chosen.** Keeping the old rule on every server needs no new byte, but lets a lost update through when the cycle is given up.
