# A refusal did not always name the contended field (fixed)

- **Found** by a model that checked a record of clients' requests.
- **Showed:** 9 of 1,831 right refusals named four other slots, "or another slot that it wrote".
- **Cause:** the stripe does not say which slot it refused, so the node lists its suspects, and it stopped at four.
- **Fix:** it names every suspected field, of which a program has only so many, and then up to 32 arrays and collections. Past those it says that there are more.
- **Test:** `SuspectsTest`.
- **Cost:** a longer message.
