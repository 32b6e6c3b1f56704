# initializer-on-wrong-node: fixed

**Found** by a model, in the search for the bugs of `61f5d626`.

A class's initialiser ran, with its effects, on a holder whose own program never used the class. The cause, the fix and the cost are
those of [holder-initializes-class](holder-initializes-class.md). `InitialisersIT` checks where each initialiser has run.
