# Two kinds of unlisted rename still read a default (fixed)

- **Found** by an independent, model-run test of the fix for [unlisted-rename-is-new-field](unlisted-rename-is-new-field.md), on real processes.
- **Showed:** release 2 added `balance`, a job of release 1 ran once more, and release 3 read 0 as `cents`. So did `Collection held` for `List seats`, with no older job.
- **Cause:** the job's run is noted as the removal of the field. Only fields of the very same type are compared.
- **Fix:** the type table keeps which fields a later release added. A version that lacks one, and has nothing newer, is not taken to have removed it.
- **Test:** `EditedNamesIT.butOneThatAnOlderReleaseOnlyLacksDoes`.
- **Cost:** if a release really removes the newest field and adds nothing, the next added field of that type needs a line. The exception names it. Fields that nodes of 0.3.0 added have no such note.
- **A field of another type** is a new field. The guide tells a program to change a type in just that way, and no line could give it the old value. The guide now says that it starts as any added field does.
