# S722: the node killed the source of a post-copy migration

**Fixed.** Found by a model that wrote none of the code.

After 8 s of the post-copy phase, the source was killed as a leftover. The destination lacked a part of the memory, so the VM was destroyed.

**Cause:** a source counted as stray whenever it had to claim and its destination ran, which describes that whole phase.

**Fix:** a source that its manager reports as `migrating` is never stray. `libvirt-domains` reports that for post-copy, also after a failure, which libvirt can recover.
It reports `paused (migrating)` as `paused` only once libvirt confirms that the domain has no job. Such a source is still killed.

**Tests:** `TestSourceIsStrayOnlyAfterItsMigrationHasEnded`, and `TestBothEndsOfAPostCopyMigrationAreMigrating`, whose `virsh domstate` is a stub. Only the original script ran a real post-copy migration.

**Left:** `status` has no problem for a post-copy migration that has failed. `qemu-vms` never starts one, and does not recognize one.
