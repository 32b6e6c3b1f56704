# A follower said nothing about a damaged chapter (fixed)

- **Found by:** a lead about the fix of [old-chapter-stops-follower](old-chapter-stops-follower.md), which a developer repeated.
- **Showed:** the follower only said that the archive was up to date, though older times could not be restored.
- **Cause:** it noted the damage, to keep the files, and dropped the message.
- **Fix:** at its start it warns of each such chapter. Older snapshots and logs are still read only by `verify` and `restore`.
- **Cost:** none.
- **Test:** the case `old-chapter-stops-follower`.
