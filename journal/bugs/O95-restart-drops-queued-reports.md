# O95: a restart dropped the reports that waited for `on_divergence`

**Found by** a model that checked histories against every promise. **State:** fixed. 0.3.0 has it too.

**How it showed.** A report waited behind a slow run of the hook, and both daemons restarted in turn. No hook ever got it. Separately, a failure of that hook was a problem only on its own node.

**Cause.** The queue was only in memory. The list of failures for the peer left that hook out.

**Fix.** The reports that the hook has not finished with are saved in the data directory, at most once a second and at a clean stop. The next daemon passes them on, so the hook can get a report twice. The peer learns of the failure.

**What remains,** by reading: a crash in the second after a report, or a full data directory, can still keep it from that node's hook. It stays in `verify report` and `status`, and the peer runs its own hook.

**Tests.** `TestUndeliveredReportsOutlastRestart` and `TestPeerLearnsOfFailedDivergenceHook`.
