# O95: a restart dropped the reports that waited for `on_divergence`

**Found by** a model that checked histories against every promise. **State:** fixed. 0.3.0 has it too.

**How it showed.** A report waited behind a slow run of the hook, and both daemons restarted in turn. No hook ever got it. Separately, a failure of that hook was a problem only on its own node.

**Cause.** The queue was only in memory. The list of failures for the peer left that hook out.

**Fix.** The reports that the hook has not finished with are saved in the data directory. The next daemon passes them on, so the hook can get a report twice. The peer learns of the failure.

**Second fix.** They were saved at most once a second, and not on a full file system. Now a report is in the hook's durable queue before the node stores it.
The file exists even while the queue is empty, so its replacement can borrow from the metadata reserve. A node that has no reserve left, or whose disk fails writes, logs a warning and keeps the queue in memory.

**Rejected.** A record of the delivered reports would repeat every report that a scan has resolved since. A list inside the log of reports would copy up to 4,096 of them into each of its update files.

**Tests.** `TestUndeliveredReportsOutlastRestart`, `TestReportsOutlastCrashOnFullFileSystem`, `TestReportIsAnnouncedBeforeItIsStored` and `TestPeerLearnsOfFailedDivergenceHook`.
