# try-fails-beside-failing-try

Fixed.

- **Showed:** `tryLock` on a write lock failed though nobody had it, while another node's try was failing.
- **Cause:** a try held the writers' gate while it probed the lock. Also, a try that had heard `busy` gave up even if the grant had come since, when other tries had already been told that it had the lock.
- **Fix:** a try takes the lock first and the gate second, which cannot deadlock as it waits for no thread. It takes a lock that is free, whatever it heard before.
- **Test:** `NodeThreadsIT.aTryThatIsFailingDoesNotMakeAnotherFail`, which found the second cause.
- **Cost:** none.
