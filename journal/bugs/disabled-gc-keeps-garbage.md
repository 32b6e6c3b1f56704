# With `-XX:+DisableExplicitGC`, an idle node kept the store full (fixed)

- **Found** by a model-run check of what the node assumes of the JVM.
- **Showed:** an idle node had dropped 25 MB in a store of 40 MB, and another node's writes were still refused after 40 s.
- **Cause:** the node called `System.gc()` on G1 with `-XX:+ExplicitGCInvokesConcurrent`, and on every other collector. The option makes that call do nothing.
- **Fix:** G1 uses its periodic cycles whenever the option is on. Other collectors get the diagnostic command `GC.run`, which ignores the option.
  An operator sets it to prevent pauses, so a collector that would pause is run only once the store is full.
- **A second cause,** which the case's ZGC trial showed on a busy machine: the node rested for 100 times as long as a run had taken, as after a pause, although ZGC's runs are concurrent. The first run's time also had the start of the management beans in it.
  ZGC and Shenandoah now rest for five times as long, as G1's cycles do, with or without the option.
- **Not chosen:** mending G1 alone, which would leave the same stall on four collectors.
- **Cost:** none without the option. With it, the first run starts the JVM's server of management beans.
- **Test:** the case of this name, on G1, ZGC and Parallel. Its G1 trial fails at 034860e4.
