# After a parallel stream, a call read older state than its own fork

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed. A fork read a shared volatile field or waited for a future, and so moved to a new moment. Its caller stayed in the old one, since only a fork's lock told it to leave.

Now anything that ends a fork's moment in mid-task does. `TaskMomentsIT.aCallSeesWhatItsForkHasSeenThroughAVolatileField` tests it.
