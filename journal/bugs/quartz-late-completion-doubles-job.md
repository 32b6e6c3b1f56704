# quartz-late-completion-doubles-job

- **Found by:** an independent, model-run test of the clients.
- **Showed:** a node was paused past its lease inside a `@DisallowConcurrentExecution` job. Once it was back, the job's saved number went back, and the job ran on two nodes at once from then on.
- **Cause:** other nodes had taken the job's block back, but `triggeredJobComplete` did not ask. It stored its old data, and unblocked a later firing.
- **Fix:** a firing whose block was taken back completes only its trigger. A block is tied to its firing and not just to its node, since the same node may have fired the job again.
- **Test:** `LibrariesIT.aQuartzFiringThatWasTakenBackNeitherUnblocksItsJobNorSavesItsData`, among the compatibility tests.
- **Cost:** such a firing's job data is dropped, as that of a killed node is.
