# S260: a confined QEMU may not reach vmstate.sock

**Suspected by** the review of [the wiring of tokens](../design/tokens-wiring.md). **State:** it does not show on Debian 12. Other systems are untried.

**How it would show.** The hooks give every VM the `dbus-vmstate` object, and QEMU exits if that cannot connect. libvirt's security drivers do not read a `<commandline>`.
So a policy that allows only the disks' sockets keeps every VM from starting, which running VMs hide until the next failover.

**Tried** in an emulated machine with Debian's kernel 6.1, AppArmor 3.0.8 and libvirt 9.0 with its stock profiles in enforcing mode. The hook started a domain on each protocol, with the object and a user of its own.
Both ran, and the kernel logged no denial of a socket, presumably because that kernel does not check a connection to a Unix socket. A save and a suspension were not reached there.

**For kernels that do,** the package has three rules in `abstractions/libvirt-qemu.d`. They parse, and have not run on such a kernel. Older versions of libvirt do not include that directory, so the manual has the step.
No SELinux policy was run. A second start without the object was rejected: it would hide the fault until a restore.
