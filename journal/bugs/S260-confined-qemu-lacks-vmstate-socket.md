# S260: a confined QEMU may not reach vmstate.sock

**Suspected by** the review of [the wiring of tokens](../design/tokens-wiring.md). **State:** open, and untried.

**How it would show.** The hooks give every VM the `dbus-vmstate` object, and QEMU exits if that cannot connect. libvirt's security drivers do not read a `<commandline>`.
So a policy that allows only the disks' sockets keeps every VM from starting, which running VMs hide until the next failover.

**Why it is open.** No AppArmor or SELinux policy could be run. The changelog has the upgrade step. A second start without the object would hide the fault until a restore.
