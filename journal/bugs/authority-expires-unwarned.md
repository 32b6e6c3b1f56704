# An intermediate authority could end with no warning (fixed)

- **Found** by a model-run search for parts that can get stuck.
- **Showed:** with an operator's own certificates, an intermediate ended before its holders. Nothing warned, and new nodes were then refused with "validity check failed".
- **Cause:** the warning and the refusal's text looked only at the holder's certificate, while validation checks the whole chain.
- **Fix:** the warning and `Reloaded` go by whichever ends first, the root included, and name it. A refusal names the certificate that is out of date. Only for an authority from `oneheap init` do they advise `oneheap rotate`.
- **Wrong guess:** I first checked every date before validating. That would refuse a chain with a spare certificate that has ended, which the JDK accepts. The dates now only explain a failure.
- **Cost:** none on a link that works.
- **Test:** the case of this name, which fails at 034860e4.
