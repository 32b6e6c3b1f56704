# A constructor's `false`, `0` or `null` did not displace a new field's initializer (fixed)

- **Found** by an independent, model-run test of the services. A stored voucher read `taxable = true`, though its constructor sets `false`.
- **Cause:** the analysis of constructors had one answer for "stores zero" and for "stores nothing".
- **Fix:** it tells them apart. A zero that may be skipped is refused, unless the field was zero anyway.
- **Cost:** none.
- **Test:** `FirstValuesIT.zeroFalseAndNullDisplaceAnEarlierValue`, which compares each field with that of a newly constructed object.
