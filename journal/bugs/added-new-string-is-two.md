# An added field's new string differed on each node

An independent, model-run test of the numbering of new strings (c3ee8242) found this. That numbering is removed: see [value-has-no-identity](value-has-no-identity.md) for how it showed. No test was added.
