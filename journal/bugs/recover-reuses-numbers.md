# After `recover`, kept data turned into other objects and classes (fixed)

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** with one of two stripes behind, references on the other led to objects made after the recovery, and `Refund`s read as `Charge`s.
- **Cause:** the counters for ids and the type table are ordinary data, and went back with their stripe.
- **Fix:** `recover` ends each survivor's log with a record. Applying it moves the counter on by a sixteenth of its range, skips 8,192 type numbers, and marks each type so that its next field skips 64 slots.
- **Test:** `UnevenRecoveryIT`, and `TypeTableGapsTest`.
- **Cost:** data format 4. After a recovery of several stripes the table has 24 KB more, new types' numbers take two bytes, and a class that gains a field 64 more an object.
- **Option:** finding the exact numbers by reading every stripe. That needs each stripe's state in the command's memory, and a body's length does not tell fields from elements.
- **Limit:** a field that was first shared in the lost time reads as its default on every stripe, since only the type table had its name. Every write to it was made in that time, so this is part of the loss that `recover` asks the operator to accept.
