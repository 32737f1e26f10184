# O717: a domain that was restored as paused counted as migrating

**Fixed.** Found by a model that wrote none of the code.

`switchover` and `vms migrate` refused it for as long as it stayed paused.

**Cause:** libvirt gives it the reason `migrating`, although it has no job.

**Fix:** that of [S722](S722-post-copy-source-is-killed.md), which asks for the job.

**Test:** `TestDomainThatIsRestoredAsPausedIsNotMigrating`.
