# Storing a VM's definition once

**Problem.** To add a customer, an operator wrote the same file on both servers, as root. A billing system could not, and a node that was away missed the file.
The hooks run as root, and the node parses guests' requests, so neither the node nor the provisioning role may choose what root runs.

| Option | Verdict |
|---|---|
| Store the XML or the arguments in the catalog | Rejected. A `<disk>`, an `<emulator>` or a `-drive` gives root to the daemon and to billing |
| The same, checked against a list of permitted elements | Rejected. libvirt has hundreds, QEMU's options have no schema, and one omission gives root |
| The same, signed by the operator's key | Rejected. Billing would need that key |
| A fixed schema (memory, CPUs, network), from which twindisk writes XML | Rejected. It becomes a VM manager, and each host differs |
| **A root-owned template, and values of a small alphabet in the catalog** | Chosen. Root decides the structure, and the caller only fills the gaps that root has left |

**Design.** The catalog holds the name, the template's name, the volumes' qualified names and the values. So the existing merge carries them, also to a node that was away or has a new disk.
The hook service validates them again, renders the template, and links the file into the hooks' directory. Neither shipped hook changed, and a hook of the operator's works too.

- The files are installed before each check and each start, under one mutex. An undefined VM therefore cannot start from a stale file, although it leaves the list of stopped VMs in the same change.
- A node installs only while it serves or has merged its catalog. Otherwise a new disk's empty catalog would remove the definitions of VMs that still run there through forwarding.
- A definition whose template is missing keeps its last file, and the status names it.
- A second definition of a name is refused, since replacing it would let a repeated request of one customer change another's VM.

**What remains.** The templates are still copied by hand, once for each kind of VM. The provisioning role can attach any volume to a VM, as it can delete any.
A template that uses a value as a whole path or argument gives that choice to the caller, which the guide says.
