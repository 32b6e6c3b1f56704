# long-task-repeats-for-ever

- **Found by:** an independent, model-run test of the services on `Heap`.
- **Showed:** a task sent a mail for each of 3,000 changing bookings, which took 36 s. It started again without end, and nothing was logged.
- **Cause:** a call that outlasts its moment throws `HeapUnavailableException`. The executor and the watches took every such exception for an outage.
- **Fix:** only an outage or a full store is repeated with no limit. A moment that is too old fails the task at once, and its message names the remedy. Giving the task a new moment would have torn its reads in silence.
  Any other lost moment, refusal or collected object is repeated 12 times. Each repeat is logged. A watch's call follows the same rules.
- **The same mistake elsewhere:** a full store counted towards the 12, so it could end a periodic job. An exception that could not be saved, such as one whose `toString` throws, had its task repeated for ever. Its class is now saved in its place.
- **Test:** `RepeatsIT.aRunThatIsTooLongForItsMomentFailsOnce` and the three tests after it; `BlameTest`.
- **Cost:** none known.
