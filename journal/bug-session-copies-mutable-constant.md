# A session silently copied a constant that can change (fixed)

- **Found** by a model acting as a tester of the clients. A regression: the release shared the object.
- **Showed:** an attribute referred to a show in a static final field. At the logout it gave its seat back to a private copy, so the show stayed one short.
- **Cause:** the heap now refuses such a constant, and a session takes any refusal to mean that it should copy.
- **Fix:** the copier refuses it too, with the heap's message, if it has a field that is not final. One whose fields are all final is still copied, and what can change in it is shared.
- **Test:** the case `fixed/session-copies-mutable-constant`.
