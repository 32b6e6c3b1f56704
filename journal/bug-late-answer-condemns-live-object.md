# late-answer-condemns-live-object

Fixed.

- **Showed:** after an expiry, a node marked a live object as collected, and refused to store it from then on.
- **Cause:** it asked about unsaved objects too, and the answer could come after the object was saved.
- **Fix:** it asks only about saved objects.
- **Test:** `LateRevalidationScenariosTest`.
- **Cost:** none.
