# S773: a clean stop with 1,024 attached volumes causes a failover

**Found by** a model that wrote none of the code, on 0.5.0. **State:** fixed.

**How it shows.** 1,024 volumes have vhost-user clients, and the primary gets SIGTERM. On a busy host the stop took 4.7 to over 30 s in 3 of 4 runs, and the secondary took over. It did not show on an idle host.

**Cause.** Each closed connection rewrites the history of all disks, which is quadratic. `Stop` waits for that after it has disconnected, and sends no notice of progress.

**Fix.** A change of the history that alters no stored field writes nothing, which covers the closes of a stop and the reconnections after it. Concurrent changes share one write,
and each still returns only once the file has it. Each export that a stopping node has closed counts as progress, so the peer waits however long that takes.

**Tests.** `TestDaemonRestartDoesNotWriteTheHistoryForItsConnections`, `TestConcurrentChangesShareOneWrite`, and the simulator's `TestSlowCloseOfManyExportsCausesNoFailover`. Each fails without its part.
The original script and its control exit with 0, and the stop takes 0.5 s in both. That alone proves little: on this host the stop of bbcee094 took only 0.9 to 1.4 s, too little for a failover.

**Cost.** None known. [The limit of 1,024 volumes](../design/many-volumes.md) has the figures.
