# Blocks that logged held up the readers of other volatile fields

- **Found** by an independent, model-run test of an attempt at [printed-line-passes-waiting-write](printed-line-passes-waiting-write.md), on real processes. No release had it.
- **Showed:** each of a job's blocks set a volatile field, printed a line, and slept for 200 ms. A thread that read another volatile field of that object made 82 reads in 4 s. It made 1,135 with no line, and 1,396 on 0.3.0.
- **Cause:** the line [reserved](../decisions/reservations.md) the write's lock until the block ended, and an object's volatile fields have one lock.
- **Fix:** a line reserves nothing. That undoes a part of cff1fcaa2 and 7dff37459, and the test of b65046dc2. A refused task still reserves.
- **Cost:** the printed line's bug is whole again, as in 0.3.0.
- **Test:** the case of this name, which is in `verification/cases/slow` at fc163cb79. Without the reservation it made 3,522 reads in 6 s, against 3,642 with no line. It compares two rates, so it was then deleted.
