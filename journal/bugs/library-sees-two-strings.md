# To a library, two reads of one string were two objects

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed together with `value-has-no-identity`, whose [entry](value-has-no-identity.md) has the cause, the fix, the cost and what is left.
`ValueIdentityIT` compares through AssertJ, an `AtomicReference` and a `WeakHashMap`, none of which has its `==` woven.

**Left to try:** nothing for strings, since that entry's attempt failed. For boxes, the number that it names.
