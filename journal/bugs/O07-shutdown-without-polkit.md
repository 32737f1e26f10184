# O07: a host shutdown cut the power of every libvirt guest

**Found by** a model in an earlier round. At `systemctl poweroff`, `twindisk-vms.service` could not connect to libvirt.

**Cause.** libvirt asks polkit about each connection of a user other than root. polkit had stopped, and D-Bus activates nothing during a shutdown.

**Fix.** The unit wants polkit, and is ordered after it and D-Bus. It also wants `virt-guest-shutdown.target`: the domains' scopes are ordered against that target,
which is inactive where `libvirt-guests.service` is disabled. That second case comes from reading the units, and was not reproduced. **Cost:** polkit, if installed, starts with the node.

**Test.** `TestVMsStopBeforePolkitAndTheirScopes` checks the order with systemd's parser. The finder's script has no guest, so a guest's clean shutdown was checked once by hand in a container.

**Rejected.** Running the stop as root needs no polkit, but would run a program from a file that the user `twindisk` can write.
