# O52: a running NBD VM was a problem once its definition named a vhost-user disk

**Found by** a model that tested the hooks.

**Cause.** The fix of O45 judged the running process by the definition's file.

**Fix.** Both hooks require a started vhost-user disk only if the process's command line names a socket of this node too.

**Tests.** `TestRunningVMIgnoresAVhostDiskAddedToItsDefinition`, `TestRunningDomainIgnoresAVhostDiskAddedToItsDefinition`.

Since O60 only the command line counts, and the daemon remembers a started vhost-user disk for the life of the process.
