# Two kinds of unlisted rename still read a default (open)

- **Found** by an independent, model-run test of the fix for [unlisted-rename-is-new-field](unlisted-rename-is-new-field.md), on real processes.
- **Showed:** release 2 added `balance`, a job of release 1 ran once more, and release 3 read 0 as `cents`. So did `Collection held` for `List seats`, with no older job.
- **Cause:** the job's run is noted as the removal of the field. Only fields of the very same type are compared.
- **Not fixed:** an older release and one that has removed the field have the same class. Doubting every field that was ever stored would make many later additions need a line. That was not tried.
- **Test:** the slow case of this name.
