# A correct batch was refused after a long wait for an absent stripe

Found by reading, while fixing `held-back-batch-stalls-node`.

- **How it showed:** A batch added to a list on top of an unsaved one, met an undecided part, and was turned away. Its node saved 66,000 other batches meanwhile. Sent again, it was refused for a conflict with "another node".
- **Cause:** A resize is judged by stamps, and the list now had the earlier batch's. A stripe knows a stamp for a node's own only until the node confirms that batch. So the node held its confirmations back, but for at most 65,536 batches.
- **Fix:** Before it sends the batch again, the node gets a fresh copy of each object that the batch resizes. If that is what the batch was based on, it names that copy's stamp. Holding confirmations back is deleted.
  A batch over several stripes did not need it either: it leaves only once all that it depends on is settled, and the stripe compares its slots.
- **Tests:** `theyDoSoHoweverManyBatchesHavePassedThem` and `itIsRefusedIfAnotherNodeHasChangedWhatItResizes` in `TurnedAwayScenariosTest`, and a cut in `StripesSabotageTest`.
- **Cost:** A comparison of the object, and at times one more fetch, for a batch that was turned away.
