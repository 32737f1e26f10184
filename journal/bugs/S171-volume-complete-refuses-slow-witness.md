# S171: `volume complete` refused beside a slow witness

**Found by** a model that looked for flaky tests. **State:** fixed.

**How it showed.** With the witness paused for 2.5 s, the command did not replay the logged writes, and failed.

**Cause.** It read the witness once, with 1 s for the connection and the reply.

**Fix.** It repeats the read once. That costs 5 s more beside a silent witness.

**Test.** `TestWitnessReadOfOfflineCommandIsRepeatedOnce`.
