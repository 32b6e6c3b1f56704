# Servers that had lost log files counted as whole (fixed)

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** after `rm log-*`, or a bad byte in the middle of the only current log, the stripe served an empty or older heap with no warning.
- **Cause:** nothing recorded how far the log had reached, so a short log looked like a torn write.
- **Fix:** `identity` notes where the log's files end, and once a second how much is saved and forced. Both are noted after the fact, so no crash makes a sound disk fall short. A disk that does is not whole, and a lone server stops.
  For the last second, intact blocks beyond a bad one say how much was saved, and their server elects no shorter log.
  An earlier release's directory has no notes, but every release keeps a file ready ahead of the log and writes only blocks that fit its files. So files are missing if the last block runs past them, or if no header fits and no next file was being made.
- **Test:** `LostLogTest`, `LoneServerTest.missingLogFilesStopTheServer`, and its three tests of directories with no notes.
- **Cost:** one more force a second under load, and a scan of the log's unused files at each start. The notes have their own checksum, so older directories open as they are. An earlier release that crashed with its log within 41 bytes of its files' end, while it renamed the next one, is taken to have lost files. That loses nothing.
- **Wrong guess:** that such blocks prove damage on any server. A lagging mirror's torn write has them too, and calling that disk partial would stop a stripe after a power cut that also cost one disk.
