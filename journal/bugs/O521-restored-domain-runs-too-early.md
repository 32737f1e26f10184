# O521: a domain that was being restored was shown as running

**Found by** one failure of `TestSavedDomainIsRestoredOnEitherNodeUnlessItsVolumeHasChanged` on a slow disk, which saw a saved VM as `off`. **State:** fixed.

**Cause.** libvirt keeps the exit reason only of a defined domain, and `libvirt-domains` cannot define one during its start or restore. It printed `running` all the same. If the restore outlasted the checks that the connection had requested, the next one came 5 s later, and a save or a crash before that was shown as `off`.

Nothing was at risk but that word: `off` and `saved` both keep a VM from being started, and the save ID decides on a restore.

**Fix.** The hook prints the new state `starting`, and the end of a restore or a migration requests checks. `TestDomainIsStartingUntilItsRestoreHasEnded` holds a restore in a pipe, and fails with the earlier hook.
A domain that ends while it is still shown as `starting` or `migrating` is `off`.
