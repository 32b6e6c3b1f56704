# shipped-clock-runs-ahead: fixed

**Found** by a model, in the search for the bugs of `61f5d626`.

With a caller whose monotonic clock ran 2% slow, a section's time of day ran into the future without bound. The estimate of the
caller's time kept its highest value for good. It is deleted: see [shipped-clock-goes-back](shipped-clock-goes-back.md).
The case of this name needs a slowed clock, and stays as its test.
