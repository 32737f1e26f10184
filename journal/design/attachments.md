# Attachment generations

Release 0.2.1 fenced only vhost-user VMs, by one stamp per period as primary. Three faults followed:

- A QEMU on NBD that outlived a failover and a failback reconnected and overwrote newer data.
- An NBD client could write beneath a running VM.
- A deleted VM's definition booted the next volume of its name.

Options marked "not built" were rejected by reasoning, so they have no numbers.

## Recognizing a stale NBD client

QEMU's `block/nbd.c` and `nbd/client-connection.c` show that a reconnection repeats the first negotiation exactly, that the old socket is
closed first, and that it happens only at the next request. `reconnect-delay=0` does not turn it off: it only fails the requests meanwhile.
So the protocol gives the server nothing, and an idle VM can stay disconnected for hours.

| Option | Verdict |
|---|---|
| The term in the export name | Not built. Safe only for those who opt in, and a definition would have to change at each failover |
| Refuse every process that is older than the promotion | Not built. It refuses a QEMU that hot-plugs the disk, and any long-running tool |
| Refuse every process whose connection was cut in an earlier term | Not built. A program that sees the error and opens a new connection on purpose, as the load generator does, is correct and would be refused |
| The same, but only for programs that reconnect silently | Chosen. `SO_PEERCRED` and the start time identify the process. The program's name says whether it is QEMU, and any other program opts in with the qualified export name |
| Tell QEMU from its negotiation | Not built. libnbd can send the same options |

Only `NBD_CMD_DISC` or the process's exit removes it from the record. An end of file does not, because QEMU also closes a socket in order to reconnect.

The weakness is a VM behind a proxy, or one that the daemon's PID namespace hides, with a plain export name. The hook still stops it on demotion.

## One generation for both protocols

A generation is (term, counter). The term is the one in which the node became the volume's host, and the counter rises with each grant to
another VM, or from a VM back to the tools. The counter closes a case that the single stamp left open: VM 1 disconnects, VM 2 runs and exits, and
VM 1 resumes. For forwarding, the term must be the host's and not the primary's, so that a change of role alone ends no generation.

The record is in the volatile store, since no client outlives the boot. The stamp is derived from the generation instead of drawn at random,
so a vhost-user VM survives the loss of the record. A QEMU on NBD is refused when its record cannot be stored.

A disconnected hypervisor keeps its volume until it exits. Other programs get 10 s, since a test process that has abandoned its disk would otherwise
block it for life. The timeout cannot lose data: whoever takes the volume ends the generation.

An NBD connection that a VM has made read-only stays so. Reviving it would let half of an interrupted `nbdcopy` land on the VM's data.

The fault campaign used to write to each volume over both protocols at once, which is now refused. Its volumes alternate between them.

## Reused names

| Option | Verdict |
|---|---|
| Only put the volume's ID into `volume xml` | Kept, but alone it misses every existing and hand-written definition |
| Hooks compare the definition's modification time with the volume's creation | Not built. Configuration management touches files, and `virsh create` bypasses the hook |
| No plain socket for a reused name | Not built. It breaks the documented paths for test clients |
| The plain name of a reused name refuses hypervisors | Chosen. A tombstone holds a digest of its name |

With a 32-bit digest in each of 1,024 tombstones, the largest superblock grew to 147,982 bytes, so its slots grew from 128 to 160 KiB.

## A powered-off VM

Marker files in the hooks were rejected: they miss a domain that `virsh create` started. The registry already knows that a VM has used a volume in this term and is
gone, so the node passes that list to `on_promote`. A planned stop clears the flag first, so a failed switchover restarts exactly the VMs that it stopped. For vhost-user the flag
is set when the guest starts the device, so a QEMU that failed at start-up is tried again.
