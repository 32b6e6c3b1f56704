# The three steps that revoke a key could revoke nothing (fixed)

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** after a replacement that had stopped at step 2, all three steps succeeded and a leaked key still worked.
- **Cause:** `add-authority` took a second authority for its own step cut short, and made none.
- **Fix:** it always makes a new one, and trusts it beside all the others. `drop-authority` says so if it had nothing to drop.
- **Test:** `CredentialFilesTest`.
