# L142: a failed sync of an unacknowledged write caused a false `unverified`

**Found by** the simulator (`TestRandomFaults`, seed 908003932 with `-min-storage-faults 3`, on 68d94d3). [K06's report](K06-crash-during-sync-drops-write.md) had introduced it.

**How it showed.** The primary crashed before it applied a write, and a failed sync dropped that write on the secondary. Both copies held the last acknowledged version, and were reported as `unverified`.

**Cause.** The report looked at one node's last write, and not at whether the other had completed it.

**Fix.** A write that the other authority has left unacknowledged does not count. The writes before it still do.

**Tests.** The two cases after "A write that the peer has lost too is reported" in `decisions.txt`.
