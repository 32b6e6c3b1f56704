# A Kotlin enum constant with a space in its name could not be renamed (fixed)

- **Found** by a model acting as a tester of ordinary programs. The fix for [`listed-lines-ignored`](listed-lines-ignored.md) had caused it.
- **Showed:** the right line, `Status#STARTED = in progress`, was refused. 61f5d626 obeys it.
- **Cause:** a first name had to be a Java identifier.
- **Fix:** only the signs of a class, of quotes or of a comment are refused.
- **Also:** a no-break space in such a line gave a message that looked wrong, or, before the name, was ignored with its line. It is now refused, and every message about the file names such a character.
- **Test:** `RenamesTest.aFirstNameThatOnlyKotlinAllowsIsObeyed` and `aNoBreakSpaceIsNamed`.
- **Cost:** a remark with no `#` after a first name is taken as part of it. A first name with a `#` before its end is still refused.
