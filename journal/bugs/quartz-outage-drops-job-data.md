# quartz-outage-drops-job-data

- **Found by:** an independent, model-run test of the clients. The release, `45bfa442`, has it too.
- **Showed:** a job ended while all servers were paused for longer than `oneheap.timeout`. Its next firing got the old data, and repeated a number.
- **Cause:** `triggeredJobComplete` threw, and Quartz does not repeat it. `Marks` then unblocked the job with its stored data.
- **Fix:** `Marks` keeps a completion that an outage has failed, and repeats it. Its node leaves the job blocked until then. If the first try was saved after all, or another node has taken the block back, the repeat completes only the trigger.
- **Not chosen:** repeating on Quartz's worker thread, which would make a shutdown wait for the outage.
- **Cost:** the node keeps the firing in memory. If it stops first, the data is dropped, as that of a running job is.
- **Test:** the case of this name.
