# late-answer-condemns-live-object

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed.

- **Showed:** after an expiry, a node marked a live object as collected, and refused to store it from then on.
- **Cause:** it asked about unsaved objects too, and the answer could come after the object was saved.
- **Fix:** it asks only about saved objects.
- **Test:** `LateRevalidationScenariosTest`.
- **Cost:** none.
