# Some commands left no audit record

**Found by** two models, which tested the hosts and the operator's tools.

**How it showed.** `vms start`, `vms stop`, `volume accept-image` and `volume complete` changed things without a record.

**Cause.** Only calls through the control socket were audited.

**Fix.** `vms start` now runs in the daemon. The other three must work while it is down, so they write the same records to standard error and to systemd's journal.

**Cost.** Two more lines on standard error. Without systemd, only the caller gets them.

**Test.** `TestCommandsThatNeedNoDaemonAreAudited`, which checks standard error. No test reads the journal.

**Found later.** If standard error could not be written, the journal got no record either, because `io.MultiWriter` stops at the first error (`TestAuditRecordOutlastsFailedWriter`).
