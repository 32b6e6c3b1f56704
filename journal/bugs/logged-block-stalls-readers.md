# Blocks that log hold up the readers of other volatile fields (open)

- **Found** by an independent, model-run test of the fix for [printed-line-passes-waiting-write](printed-line-passes-waiting-write.md), on real processes.
- **Shows:** each of a job's blocks sets a volatile field, prints a line, and sleeps for 200 ms. A thread that reads another volatile field of that object made 82 reads in 4 s. It made 1,135 with no line, and 1,396 on 0.3.0.
- **Cause:** the line [reserves](../decisions/reservations.md) the write's lock until the block ends, and an object's volatile fields have one lock.
- **Not fixed:** a reservation would have to name the field.
- **Test:** the slow case of this name.
