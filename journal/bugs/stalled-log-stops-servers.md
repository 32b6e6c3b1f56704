# A log that nobody read stopped the servers (fixed)

- **Found** by a model-run search for parts that can get stuck.
- **Showed:** the servers' output went to full pipes. One node then joined, and the stripe served nobody until the pipes were read. One such mirror also blocked a failover.
- **Cause:** the core's thread wrote its own log lines.
- **Fix:** a server replaces its standard error with a queue of 1 MiB, which one thread writes out. SLF4J and the JDK both log to that stream, so one rule covers them. Overflow is dropped, counted, and shown in `status`, and the log later says how many lines are missing.
  A server that ends waits 1 s at most for the queue. The JVM's own log gets `-Xlog:async`, since it is written while all threads stand still.
- **Not chosen:** a logging library with an asynchronous appender, which would need a bridge for the JDK's logger, and would miss a plain `println`.
- **Cost:** one thread. A server that is killed loses the lines of its last instant.
- **Tests:** `LogQueueTest`, and the case of this name, which fails at 034860e4.
