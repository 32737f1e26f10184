# O1290: a rollback right after `vms stop` was refused as in use

**Found by** a model that read `TestBackupsOfAWritingGuestAcrossAMigrationAndAFailover` after its failure on [a slower CI machine](../design/slow-ci-machine.md). It is unknown whether this caused that failure.

**How it showed.** With syncs of 400 ms, the status still called the volume attached after 1 of 8 runs of `vms stop`. `backup restore --in-place`, the runbook's next command, refuses such a volume.
The refusal itself showed only in the unit test: in over 15 runs of both commands on real nodes, the release came first. No data was at risk.

**Cause.** The node releases a killed guest's connection once its last requests have ended. `volume import` waited for that since [O962](O962-repeated-import-is-refused.md), and `backup restore` did not.

**Fix.** Both use the same wait. **Cost:** the refusal of a volume that is really in use takes 5 s. `volume delete` keeps its own wait of 0.5 s.

**Test.** `TestRollbackWaitsUntilTheConnectionOfAStoppedVMIsReleased`.
