# Logins that looked up sessions waited for each other (partly fixed)

- **Found** by an independent, model-run test of the clients and connectors. It was a regression since 45bfa442.
- **Showed:** a login's success handler called `findByPrincipalName` or `findById`, itself or on a worker. Sixty logins by six visitors took 18 to 38 s, where they had taken 3 to 4 s.
- **Cause:** since [crashed-login-loses-cart](crashed-login-loses-cart.md), a first login keeps the locks of both its ids until its dispatch ends. A look-up waits a second for a key's lock before it reads what is saved.
  Two logins that looked at each other waited out each such second, as did a login and its own worker.
- **Fix:** a login that keeps its ids, and its tasks, make these look-ups in a snapshot. That takes no locks, and shows what is saved and the thread's own writes.
  The login's locks and batch are as they were, so the old id sees no more than before. A snapshot needs every stripe, so while one is away the look-up takes the lock.
- **Cost:** a snapshot for each such look-up. Others read which request their thread works for.
- **Tests:** `LostLoginsIT.aLoginLooksUpAnotherThatIsUnderWay_andSeesOnlyWhatIsSaved` and `aLoginsWorkerFindsItsSession`.

## What is left

Any other thread's look-up of a session that is logging in waits until that login's dispatch ends, or a second for each read of the id. It shows if a login's listeners are slow.
`LostLoginsIT.aPageLooksUpASessionWithoutWaitingForItsLogin` is expected to fail. These were judged by reasoning, and not built:

| Design | Why not |
|---|---|
| Leave the ids' locks once the login is saved | Most logins are saved as they end. And a release may publish later writes early |
| A snapshot for every look-up | Each `findById` would cost a round trip to every stripe, and a save |
| A read of a key that does not wait for its writer | The likeliest fix. It changes the node's look-ups, and there was no time to test that |
