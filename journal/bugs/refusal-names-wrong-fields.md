# A refusal named only fields that were rightly locked

Found by a model acting as a tester of the promises.

- **How it showed:** A batch wrote four fields of a cart, and a counter under the wrong lock. About 1 refusal in 11 named the cart's fields, and not the counter.
- **Cause:** The stripe does not say which object conflicted. Where the node could not tell either, it listed the first four slots of the batch.
- **Fix:** It names every field that it suspects. The first fix still stopped at four: see `refusal-omits-fifth-object`.
- **Test:** `SuspectsTest`, in `node`.
- **Cost:** None.
