# double-check-is-refused

An independent, model-run test of 3f549f89 found this. It is fixed: [singleton-monitor-two-nodes](singleton-monitor-two-nodes.md) has the program, its counts and the fix. The test is `PremisesIT.norADoubleCheckAroundAnotherWrite`.
