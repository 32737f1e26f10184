# O52: a running NBD VM was a problem once its definition named a vhost-user disk

**Found by** a model that tested the hooks.

**Cause.** The fix of O45 judged the running process by the definition's file.

**Fix.** Both hooks require a started vhost-user disk only if the process's command line names a socket of this node too.

**What remains.** By the code, an NBD VM that started with a vhost-user disk, unplugs it, and keeps it in its definition, is reported once a tool opens that volume.

**Tests.** `TestRunningVMIgnoresAVhostDiskAddedToItsDefinition`, `TestRunningDomainIgnoresAVhostDiskAddedToItsDefinition`.
