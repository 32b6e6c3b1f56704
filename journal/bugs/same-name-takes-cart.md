# Another provider's user of the same name got a lost login's cart

**Found by** an independent, model-run reading of the manual and the journal.

**How it showed.** A customer's login was lost. A guest with the older cookie and the same name logged in, and got the cart.

**The cause.** [The recovery](crashed-login-loses-cart.md) knew a user by name alone.

**The fix.** `SameUser` compares the two stored logins: their classes, their authorities, their issuers, and the principals if the application has an `equals` for them. Nothing new is stored, so older sessions are judged alike.

**The cost.** A visitor who repeats a lost login by another means, or whose roles have changed in between, gets no cart back.

**The test.** `LostLoginsIT.anotherKindOfLoginWithTheSameNameGetsNothing` and `SameUserTest`. The case passed, and was deleted.
