# sent-ahead-denies-object (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed.** A shipped section's input became collected for its node, after a full store had refused its creation, or on a replaced active.

**Cause.** The stripe took a batch with a result for one that was saved, shipped the call, and sent an empty copy ahead for what it lacked.

**Fix.** Nothing absent is sent ahead, and an offer behind a refused batch is declined.

**Test.** `DeniedInputScenariosTest`.
