# A section that read a constant and handed back a decimal stayed in place (fixed)

**Found** by `ShippingIT`, an hour after [a hashed box came to need a number](copy-loses-identity-entry.md). It was never released, and cost only speed.

**Cause:** packing an answer looks each value up among the constants' parts, by identity, and so hashed it. The box then needed a number, which is another box, and so on until the answer nested too deep.

**Fix:** a value that has no identity hash is no part of a constant, so it is not looked up.
