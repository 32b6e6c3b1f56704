# The agent deleted files in a directory of another user's choice (fixed)

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** with `XDG_CACHE_HOME=/tmp`, a planted link made the agent delete all but eight of the application's files.
- **Cause:** it followed links, checked no directory's owner, and deleted any name.
- **Fix:** `CacheDirectory` uses only real directories of this user's, on a path that no other user can change, and deletes only names that it makes. That also ends the swap of a file between its check and its reading.
- **Test:** `CacheDirectoryTest`.
- **Cost:** no cache, so slower starts, under a directory that a group or everybody may write and that is not sticky.
