# double-check-is-refused

An independent, model-run test of 3f549f89 found this. That change is removed: [singleton-monitor-two-nodes](singleton-monitor-two-nodes.md) has the program and its counts. No test was added.
