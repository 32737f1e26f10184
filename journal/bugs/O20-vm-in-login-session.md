# O20: a host shutdown cut the power of a VM that an operator had started

**Found by** a model that tested the hosts.

**Cause.** `vms start` ran the hook in the command's process, so QEMU stayed in the login session's scope, which systemd ends without waiting for `twindisk-vms.service`.

**Fix and cost.** Those of [O19](O19-vm-started-as-root.md): the daemon runs the hook.

**Test.** `TestDaemonStartsAVMForTheCommand`. The finder's script shows the clean shutdown under systemd. There was no failed attempt.
