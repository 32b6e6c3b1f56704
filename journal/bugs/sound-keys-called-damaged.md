# Sound Ed25519 and RSA-PSS credentials were refused as damaged (fixed)

- **Found** by a model acting as a tester of the operator's tools. The release has it too.
- **Cause:** `Credentials` proves a key by signing a message. That was empty, which Java 17's EdDSA cannot verify, and RSA-PSS was given no parameters.
- **Fix:** it signs one byte, with the key's own parameters or else SHA-256.
- **Test:** `OwnCertificatesTest`.
