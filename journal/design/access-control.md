# Isolating VMs from each other, and the node from root

## The problem

[K21](../bugs/K21-access-control-gaps.md) listed three gaps on the host. Whoever could connect to `nbd.sock` could read every volume. A QEMU of `qemu-vms` ran as the node's user,
and so could read the images and the keys. The libvirt hook needed the node in the group `libvirt`, which is equivalent to root.
The vhost-user sockets had the first gap too: any member of `twindisk-vm` could attach any volume whose VM was off.

The attackers are a guest that has taken over its QEMU, and one that has taken over the node through its requests.

## The unit of isolation is the Unix user

Processes of one user can read each other's memory, take each other's descriptors and kill each other, unless AppArmor or SELinux forbids that.
So no check in the node can separate two VMs of one user, and everything that a process says about itself can be forged.

| Option | Outcome |
|---|---|
| A secret in the export name or the socket's path | Failed [earlier](../bugs/L152-qualified-names-are-public.md): `/proc` shows both to every user |
| Allow the volumes that the process's command line names | Rejected. A process can rewrite its command line, and a hot-plugged disk is not in it |
| The first user to attach a volume keeps it | Rejected. After each reboot, the volume of every stopped VM would be free again |
| The hook sets an ACL on each socket | Rejected. The node creates the sockets again at each start, and `nbd.sock` needs a check in the node anyway |
| The node asks the hook at each connection | Rejected. A reconnection would depend on libvirtd, and libvirt lists a hot-plugged disk only after QEMU has opened it |
| A user for each volume in the catalog | Rejected. It repeats the definitions, and is one more replicated field |
| **The hooks list each user's volumes in a file, from the definitions** | Chosen. One rule covers all sockets, the files outlive the daemon, and `on_check` writes them on both nodes, so a migration's destination has them |

A listed user reaches only its list, and a listed volume only its users. An unlisted member of `twindisk-vm` may still attach a volume that is neither listed nor in use.
Refusing that would have stopped every VM of users' own hooks, `virsh create` and hot-plugging at the first failover after an upgrade.
Over NBD such a client must look like a hypervisor. That keeps tools out, and is no barrier: the same user could attach over vhost-user.

`nbd.sock` now has the group `twindisk-vm`. Membership of `twindisk` gave read access to files in the run directory, and the kernel's check of one group replaces a lookup in the node.

Each volume also has its own NBD socket, because AppArmor and SELinux decide by path. Its path begins with that of `nbd.sock`,
so hooks that look for `TWINDISK_NBD_SOCKET` in a command line still find it.

## The users of VMs

`qemu-vms` derives a user ID from the VM's name, in a range of 2^28 IDs. It needs no account, is the same on both nodes and after a reboot, and so can own a firmware's variable store.
With 200 VMs, two collide with a probability of 7 in 100,000. The hook then refuses the later one. Counting IDs would have needed durable, replicated state.

The libvirt hook first added no user to a definition, because libvirt takes the groups from an account, and a domain from `virsh create` would then be refused. That left the default unsafe,
so [it now creates the accounts](../bugs/K21-access-control-gaps.md), and `twindisk vms start` replaces `virsh create`.

## The hook service

| Option | Outcome |
|---|---|
| A polkit rule or an ACL that lets the node create only some domains | Rejected. Whoever supplies a domain's XML is root |
| `sudo` or a setuid program | Rejected. The node could not have `NoNewPrivileges`, nor kill a hook at its timeout |
| The node starts as root, forks a helper and drops its privileges | Rejected. VMs would stay in the node's sandbox, and `vms stop` needs the helper while the node is down |
| One systemd instance for each run | Rejected. systemd starts no unit during a shutdown, when the VMs must stop |
| **One service behind a socket unit** | Chosen. The socket holds requests while the service restarts |

The service takes programs and paths from its own reading of `node.toml`. A request has only an event, input, and variables from a fixed list, each with a pattern.
Without the patterns, `TWINDISK_VM=../../var/lib/twindisk/x` would start the node's own XML as root, and `TWINDISK_SHUTDOWN_TIMEOUT` would run commands through bash's arithmetic.
No descriptor is passed, and the hooks' state is in a directory that the node cannot write, so root follows none of its links.
A per-VM hook needs only `TWINDISK_VM`, which is on the list. `on_promote` and an unplanned `on_demote` take one semaphore, which must become one for each VM if they are to run in parallel.

The service is not `PartOf` the node's unit: after `systemctl stop twindisk`, a shutdown would find it stopped. So it reads the configuration at each request.

Root also reads every user's command lines, which a review found to be forgeable input. A newline in a `-pidfile` argument made `qemu-vms` kill any process.
A copy of a domain's arguments with another socket made `libvirt-domains` attach that socket as the domain's disk, when it set the reconnect delay. It now asks the domain for the ID of a thread first.
A QEMU that has been taken over can still hide from the hooks, or pose as another VM and so keep that from starting. It reaches no further volume by that.

A node that has been taken over can still read and change all disks and the guests' memory, and start or stop the defined VMs.

## Tried

The package ran under systemd 252 in a container, with QEMU 7.2 and libvirt 9.0, without KVM. Two VMs of `qemu-vms` outlasted restarts and kills of both services, and a reinstallation.
Four domains wrote through three restarts without an error, and shut down cleanly with the host: two with their own users, one on its own NBD socket, and one on `nbd.sock`.
Each user's listing had only its volumes, and libvirt refused the node's user.
