# With a slow witness, a clean restart of the primary caused a failover

**Found by** a model that tested membership.

**How it showed.** With replies of 3.5 s, the secondary took over while the primary's daemon was stopping.

**Cause.** `Stop` publishes the last checkpoint after it has closed the connection to the peer. That wait finished no step, so it sent no progress notice.

**Fix.** The wait for the witness, which has its own timeouts, counts as progress. The publication stays, because it exposes older backups.

**Cost.** The guests wait for it: the finder's script measured restarts of up to about 11 s. If the daemon is not started again, the takeover is that much later.

**Test.** `TestRestartBesideSlowWitnessCausesNoFailover` in the simulator. Its first version passed without the fix, because the secondary's own calls were as slow as the stop.
