# O713: the maintenance of a secondary booted its VMs that were off or saved

**Fixed.** Found by a model that wrote none of the code.

The runbook's `vms migrate --all` left them there, and the primary booted them once that node had stopped. That ended a save.

**Cause:** only `switchover` stored such VMs as stopped.

**Fix:** `vms migrate --all` does so too. They are not stored as soon as they are seen, because a host's shutdown powers off VMs that the peer must start.

**Test:** `TestMigrationOfAllVMsKeepsThoseOfThisNodeOff`.
