# Root's commands left files that the server could not open (fixed)

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** after `sudo oneheap init --stripes 2` or `restore`, `stripe-N` was root's. `rotate` turned a `root:service` key of mode 640 into `root:root` and 600.
- **Cause:** only files went to their directory's owner, and `rotate` kept only the owner.
- **Fix:** new directories go to their parent's owner too. A renewed file keeps its group, if that could read it.
- **Test:** `ServerDisksTest` and `CredentialFilesTest`, as root.
