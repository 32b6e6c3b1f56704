# A follower reported health after its snapshot was deleted (fixed)

- **Found by:** an independent, model-run test of the operator's tools.
- **Showed:** it reported a lag of 0.2 s, while nothing could be restored.
- **Cause:** it checked the files of its latest moment only as it started.
- **Fix:** before it reports a moment, it compares the lengths of that chapter's files with what it wrote, and stops if one is short. Bytes that change in place are still found only by `verify`, `restore` and the next start.
- **Cost:** one `stat` of each such file, five times a second.
- **Test:** the case of this name.
