# L125: a hypervisor that /proc hides did not count as a VM

**Found by** a model that tested the clients. **State:** fixed.

**How it showed.** With `hidepid=2`, two QEMU processes of another user wrote one volume over NBD. On vhost-user, a paused VM lost its disk in a daemon restart.

**Cause.** A hidden process counted as a QEMU tool, and never as a hypervisor.

**Fix.** It counts as a hypervisor on vhost-user, and on NBD if it selects `base:allocation`, as QEMU does.

**Cost.** On such a host, another user's `qemu-img` takes the volume as a VM does.

**Test.** `TestOnlyAHiddenProcessIsAssumedToBeAHypervisor`. Both variants of the finder's script pass.
