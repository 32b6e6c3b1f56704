# A node's memory can pass its cache's bound (open)

- **Found** by a model-run reading of older measurements, in which the live heap grew up to 20% past the bound.
- **Likely cause:** unpacked copies and kept identities are not weighed.
- **Tried:** nothing. It has not been measured on the present code, and has no test.
