# O104: a retry of `on_promote` started a VM that had powered off

**Found by** a model that checked the remaining promises.

**How it showed.** One definition made each attempt fail. Another guest shut down meanwhile, and the next attempt booted it again.

**Cause.** Each retry had the environment of the first attempt.

**Fix.** A retry also keeps off the VMs that have started since and have not crashed.

A retry still started a VM with only NBD disks that had exited without writing. That rule is gone, and per-VM hooks repeat only the start that has failed.

**Tests.** `TestRetryOfPromotionStartsOnlyVMsThatFailedToStart`, `TestRetryOfPromotionGetsCurrentOffState` and `TestNBDVMThatExitsWithoutAWriteIsOff`.

**Rejected.** Computing the first attempt's state again: a QEMU that opens its NBD disk and then fails would stay off, and the retry would succeed.

**Wrong guess.** The rule about writes followed a script that seemed to show that fault, but only miscounted the processes. A QEMU that fails at a missing image counts as crashed without the rule.
