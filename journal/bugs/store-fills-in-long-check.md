# A store of 64 MB filled during the check of the promises (open)

- **Found** by an independent, model-run check at a2f75bcf, on one stripe with TLS, with seed 729593.
- **Showed:** after about 2 million calls, writes were refused for lack of room, and the deck ended ten faults early.
- **Cause:** not examined. The load's own live data may have filled it, or garbage.
- **Fix** and **test:** none yet.
