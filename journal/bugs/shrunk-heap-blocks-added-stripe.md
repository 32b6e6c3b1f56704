# After a heap had shrunk to one stripe, an added stripe's server could not start

- **Found by:** an independent, model-run test of the operator's tools.
- **Showed:** a heap of two stripes shrank to one, had a disk replaced, and grew again on the same machines. The new server exited with "in use by another server".
- **Cause:** with one stripe in its file, the replaced server put its copy in the data directory itself. `StripeDirectories.find` gave that directory to every stripe, since the heap had been founded with two.
- **Fix:** stripe 0 in the data directory leaves room for other stripes' subdirectories, however many the heap began with.
- **Cost:** a server that is given stripe 0's directory by mistake is refused only if that is named `stripe-0`. Otherwise it starts in an empty subdirectory, and catches up.
- **Test:** `StripeDirectoriesTest`.
