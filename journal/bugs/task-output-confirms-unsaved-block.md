# A task confirmed a block that was not saved

- **Found by** an independent, model-run test of the clients and connectors.
- **Showed:** a request with no session sold a seat in a block, and had a task send the confirmation. The node was killed before the block ended, and the sale was lost, in 20 of 20 tries.
- **Cause:** a task's output followed only the request's own thread, and only once that held a session.
- **Fix:** a task that is handed over in a block with unsaved writes remembers that block (`RequestErrand`). Its output waits for the block's batch, and fails with it.
- **Cost:** each task that a request hands over counts the thread's locks. A block that waits for the client's reply to such output must save first.
- **Test:** `EventsIT.aTasksOutputWaitsForTheBlockThatStartedIt`.
