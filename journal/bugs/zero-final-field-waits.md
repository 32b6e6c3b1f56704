# A cached final field that was zero waited for silent servers

- **Found by:** the model-run check of the promises, where `final-fields` broke.
- **Showed:** the read waited about 2 s if the field was null, zero or false.
- **Cause, fix, cost and test:** those of [final-field-reads-unset](final-field-reads-unset.md). A node could not tell a zero that was set from one that was not yet set. It now serves one at once if the constructor set it before any sharing.
