# A transient cache whose order each JVM chooses can throw (open)

It is what is left of a refusal that the fix for [transient-field-goes-stale](transient-field-goes-stale.md) added. That entry has the trials.
