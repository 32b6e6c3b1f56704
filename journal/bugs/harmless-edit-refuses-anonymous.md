# An edit that left an anonymous class as it was made its objects unreadable (fixed)

- **Found** by a model acting as a tester of ordinary programs. The fix for [`deploy-swaps-stored-meaning`](deploy-swaps-stored-meaning.md) had caused it.
- **Showed:** a stored comparator kept its number and its code, but its method was renamed, or got a second comparator below it. The next version threw. 61f5d626 reads it.
- **Cause:** the class's origin was compared as a text, and nothing else could vouch for it.
- **Fix:** the type table also keeps each version's origin with a digest of its exact code. A class with the latest code may have a new origin, unless a sibling has that code too. New code must have the latest origin.
- **Broken by a second model** (`old-code-excuses-other-anonymous`): at first any earlier code would do, so a new class that revived an old rule took the stored objects.
- **Test:** `EditedNamesIT.anAnonymousClassThatKeepsItsNumberAndItsCodeNeedsNoLine` and `oneThatOnlyLooksLikeItIsRefused`.
- **Cost:** a field in the type table for each version of such a class. One deploy that changes both origin and code still needs a line, since it looks like a new class in the old one's place.
