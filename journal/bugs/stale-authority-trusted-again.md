# `rotate` trusted a revoked authority again, and lost links and access lists (fixed)

- **Found** by a model acting as a tester of the operator's tools, from reading.
- **Showed:** with an old copy of `authority.pem` in place, each step succeeded and gave the roles that copy's authorities. A renewed file also replaced its symbolic link, and lost its access list.
- **Cause:** that file alone said whom to trust. Each new file was made from nothing, and moved over the name.
- **Fix:** `authority.pem` must have each role's newest authority, and no older one that the role has dropped. A step that was cut short passes, since it writes that file first.
  A new file starts as a copy of the old one with its attributes, and replaces the link's target.
- **Test:** `CredentialFilesTest`.
- **Cost:** a role's file that is the stale one must be deleted before `rotate certificates`.
- **An old copy of the whole directory** shows nothing by itself. So servers now name their authorities when they ask for a caller's certificate, as TLS provides, and `rotate` reads that from each. It needs no valid credentials for this, so it works with expired ones.
  Trying the copy's own certificate would have missed a copy from just before `drop-authority`, whose certificates are all good.
  `TlsIT.theAuthorityIsReplacedUnderLoad…` tries a copy from each step, and fails without the check. It costs up to 10 s if a server is silent.
- **What has no fix:** with no server in reach, or only those of 45bfa442, the old copy and the latest give the command the same input. The authority's key may rightly be kept off the network, so it says that it could not check, and goes on.
