# The JUnit extension started no server in a Spring Boot 3.5 project

**Found** by an independent, model-run trial of a Spring Boot service with JPA, made as a new user would.

**Showed.** The guide's test failed with `NoClassDefFoundError: io/netty/channel/ManualIoEventLoop`.

**Cause.** The servers ran on the test's class path, where Spring Boot 3.5 had lowered Netty from 4.2 to 4.1.

**Fix.** `oneheap-junit` carries the server's jar, as it does the agent's, and starts the servers from that.

**Cost.** Its jar grows from 7 MB to about 24.

**Test.** The case of this name.
