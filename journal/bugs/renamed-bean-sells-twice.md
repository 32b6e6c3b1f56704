# Old and new nodes had two locks for a renamed bean

- **Found by:** an independent, model-run test that followed the manual.
- **Showed:** in a rolling deploy with a listed rename, two visitors bought one seat.
- **Cause:** the lock's name had today's class.
- **Fix:** the bean also gets the name that its first class gave it, with the default bean name of that class. A field's first name counts likewise. See [the rule](../decisions/rule-named-monitors.md).
- **Cost:** up to three locks for such a bean. A bean's name that changes in another way is still another lock, which the guide now says.
- **Test:** the case `renamed-bean-sells-twice`.
