# L744: a repair changed a ready snapshot

**Found by** a model that wrote none of the code, on a9d18a25. **State:** fixed.

**How it showed.** After `repair --accept-loss`, a snapshot stayed `ready`, and returned old content for blocks that it had returned as new. That history needed an outdated replica.
The suspected second one was real: `repair --source` with the secondary replaced an `undecided` block below a ready snapshot, and kept the saved VMs valid.

**Cause.** A repair writes below the snapshot's device. `BeginContentChange` ran only for `--accept-loss`, and only cleared save IDs.

**Fix.** It runs for each repair that can change what guests read. It also fails the volume's snapshots, and refuses new ones until the repair ends.

**Test.** `TestRepairFromSecondaryFailsSnapshot` on real processes, and `TestRepairFailsAndRefusesSnapshotsOfItsVolumes` with the fault point `snapshot-outlasts-repair`.

**Cost.** Such a repair fails running backups and invalidates saved VMs of its volumes, even if it finds nothing to change. `--dry-run` does neither.
