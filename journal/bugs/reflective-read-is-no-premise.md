# reflective-read-is-no-premise

An independent, model-run test of 3f549f89 found that a write was saved after an outdated `Field.getInt`. That path never noted its read for [the check](singleton-monitor-two-nodes.md), and now does. The test is `PremisesIT.aReadByReflectionCountsToo`.

That check has since been removed.
