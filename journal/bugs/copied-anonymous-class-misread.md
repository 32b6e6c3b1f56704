# After an edit, a copied attribute of an anonymous class was read as another (fixed)

- **Found** by a model acting as a tester of the operator's tools.
- **Showed:** a new anonymous class above a stored one took its number, so "discount 20" read as "surcharge 20". A renamed captured variable read as 0.
- **Cause:** copies had neither of the checks that shared objects have.
- **Fix:** a copy of such a class names the method that made it. Reading throws if the class is now in another method and the first still exists, or if a captured variable is missing beside an unread value that fits it.
- **First try:** it kept only a method's name. Another tester got past that with a constructor, an initializer and an overload.
- **Test:** two in `FaithfulCopiesTest`.
- **Cost:** a class that only moves to another method or a constructor is refused too, as a third tester showed. A copy does not tell that from a replacement.
- **Not chosen:** refusing to copy anonymous classes, which are right until such an edit.
- **Limit:** two classes of one method can still swap, and the release's copies name no method. Both are in [deploy-swaps-stored-meaning](deploy-swaps-stored-meaning.md).
