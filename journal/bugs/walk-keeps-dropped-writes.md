# An iterator kept the changes of a body that threw (fixed)

- **Found** by an independent, model-run test of recent fixes of the collections.
- **Showed:** it gave a value that was never saved, or 1 of 4 entries. It was never released.
- **Cause:** `hasNext` inside the body took in its drafts for good.
- **Fix:** an entry that has been read again is read once more as it is handed out. Those that a draft had removed are looked for at the walk's end.
- **Left, as in 45bfa442:** a page that is fetched inside the body lacks what the body has removed. Those entries were not there throughout the walk, so a weakly consistent iterator may miss them.
- **Test:** `OwnWritesInWalksIT.itIsGivenNothingOfABodyThatIsUndone`.
- **Cost:** none.
