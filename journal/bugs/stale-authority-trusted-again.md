# `rotate` trusted a revoked authority again, and lost links and access lists (fixed)

- **Found** by a model acting as a tester of the operator's tools, from reading.
- **Showed:** with an old copy of `authority.pem` in place, each step succeeded and gave the roles that copy's authorities. A renewed file also replaced its symbolic link, and lost its access list.
- **Cause:** that file alone said whom to trust. Each new file was made from nothing, and moved over the name.
- **Fix:** `authority.pem` must have each role's newest authority, and no older one that the role has dropped. A step that was cut short passes, since it writes that file first.
  A new file starts as a copy of the old one with its attributes, and replaces the link's target.
- **Test:** `CredentialFilesTest`.
- **Cost:** a role's file that is the stale one must be deleted before `rotate certificates`.
- **Limit:** if the whole directory is an old copy, nothing in it shows that.
