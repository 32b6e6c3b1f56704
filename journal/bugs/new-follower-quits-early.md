# A new follower gave up on a heap that had answered

**Found** by a model, from a failure of `PrometheusIT` in [a run of CI on a slow host](../decisions/ci-on-a-slow-host.md). A query stayed empty for a minute, and the follower's metrics are the only ones that one process alone exports. That run's log is gone, so the link is inferred.

**Showed.** `backup --follow` into a new directory ends at any failure that comes over 5 s after its start and before its first moment. A failover is enough, and so are TLS handshakes that outlast its first patience of 0.5 s. The manual says that it stops only if no server answers.

**Cause.** It took "nothing is copied yet" for "nothing has answered".

**Fix.** Once a server has answered, it tries for a minute. It still ends then, so that a script hears of credentials that may look but not copy.

**Cost.** Such a mistake ends the command after a minute, and not 5 s. The reason is printed at once.

**Test.** `FollowingBackupIT.aNewFollowerOutlastsAHeapThatAnswersButDoesNotServeYet`.
