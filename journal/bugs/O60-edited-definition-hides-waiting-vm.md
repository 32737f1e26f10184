# O60: an edited definition hid a waiting VM

**Found by** a model that tested the fixes of forced promotions and hooks. A VM that waited for a missing socket counted as running once that disk was removed from its definition.

**Cause.** The hooks judged a running process partly by a file that may have changed since it started (also O52).

**Fix.** Both hooks judge a process only by its command line and the daemon's lists. The daemon remembers a started vhost-user disk for the life of the process, and a VM that has unplugged all its disks is not waiting. It has no cost.

**Tests.** `TestEditedDefinitionDoesNotHideAWaitingVM`. The last case of `TestDomainWithAVhostDiskOfThisNodeMustStartOne` expected this bug. `TestDomainNeedNotStartAVhostDiskOfAnotherPair` now checks what it meant to.
