# The steps of an upgrade left out the standby (the manual is mended)

- **Found** by an independent, model-run test of the operator's tools.
- **Showed:** a follower of 45bfa442 went on after `upgrade --finish`, and that site's `restore` then refused the archive, naming the release to use. The new release restored it whole.
- **Cause:** the manual named only servers and nodes.
- **Fix:** it names the standby. Refusing an old follower would stop the copy that a lost site needs.
- **Test:** none, since no code changed.
