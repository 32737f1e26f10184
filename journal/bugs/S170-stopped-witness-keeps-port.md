# S170: a witness member that stopped at once kept its peer port

**Found by** a model that looked for flaky tests. **State:** fixed.

**How it showed.** A test that restarts members in one process got `address already in use` once, on a busy machine.

**Cause.** The member had stopped before its goroutine called `Serve`, so nothing had closed the listener yet.

**Fix.** `close` closes the listener itself.

**Test.** `TestCloseReleasesThePortBeforeServe` fails without the fix.
