# S39: sole node after witness restart

**Found by** a model that tested the manual's limits. **State:** open. No fix has been tried.

**How it shows.** A degraded pair stops until its peer or an operator returns, if the whole witness restarts while the daemon restarts or the lease ends.

**Cause,** from reading the code. `membership/lease.go` cannot tell a restart of the witness from a restore.

**Next step.** Keep the witness's incarnation in its run directory. After a reboot of its host, the two may be indistinguishable.

**Test.** The expected failure `S39-sole-node-after-witness-restart.py` in `test/knownbugs/scripts`.
