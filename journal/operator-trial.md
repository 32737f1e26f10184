# Following the runbooks as a new operator

## Problem

The tests drive pairs that `cluster up` creates, as root, from a checkout. None of them shows that the package, the service
user and the text of `docs/runbooks.md` work together. A model that had written none of the code wrote the runbooks and then followed them.

## Set-up

Everything ran on **one machine, without systemd**. Each of seven hosts (an operator, three witness members, two nodes and a
replacement) was a mount and network namespace on a private bridge, with overlays on `/etc`, `/usr` and `/var/lib`, and its own `/run`.
So each installed the `.deb` with apt, used the default paths and ports, and was upgraded by itself. In place of `systemctl`, a
script ran the unit's command with its user, groups, umask, state directory and `NoNewPrivileges`.

Not tried: systemd itself (readiness, restarts, the `Protect*` settings), real power loss, DRBD and udev commands, libvirt, KVM, and a
switchover under a running VM. A server's death was `kill -9` and a link taken down. Other jobs loaded the disk and the CPUs.

## Results

| Step | Result |
|---|---|
| First pair, qcow2 import, a Linux VM through the `qemu-vms` hook | Worked. A forgotten `chown` gave an error that names the key file |
| Upgrade of the witness and both nodes, under a VM that syncs in a loop | No I/O error and no reboot. The guest's longest gap was 3.7 s: the primary took 2.2 s to serve again, 1.5 s of it before its new process had started, and QEMU retries once a second. That is close to `takeover_timeout` |
| One damaged block; the same block damaged on both nodes | Repaired and attributed; `no-good-copy` |
| Loss of the primary | The VM restarted on the peer, and found its last synced counter, 998 |
| A new server at a new address; an empty disk; a new witness member; an emptied witness | In sync again without further steps |
| All processes killed; then both nodes back, or only one | Served, even before the witness was back; waited, and named the way out |
| Forced promotion, of the wrong node first, and `rejoin` | Worked. After the second promotion the reports covered whole volumes |
| Adoption and import of loop devices | The adopted device was unchanged, and its peer equal. A permission error names the node and the path |
| `twindisk demo` from the package, as the service user | Passed |

No `undecided` block arose, so that part of the runbook rests on `test/verify`.

## Faults found

**`repair` could restore old data without saying so.** A block without a good copy was included whenever `--length` was given,
on the theory that naming a range shows intent. But copying `OFFSET` and `LENGTH` from a report is the ordinary way to use the command. It
then printed `REPAIRED yes` and exited with 0, and a read error became silently old content. A warning alone would come after the damage,
and a prompt would not reach scripts. So those blocks now need `--accept-loss`, and `repair` warns of each such range either way.

**A blank replacement device counted as in sync.** With volumes on LVM and the metadata on the system disk, replacing the data disk
leaves the disk's UUID, checkpoint and sizes intact. The node reported `in-sync` and `Can fail over: yes` while holding zeros. Checksums
protect reads, but until verify arrives, up to a day later, there is one copy. Storing the device's identity fails for LVM names and
restored disks, and a raw image has no room for a label. Comparing a few blocks with their stored checksums at start-up catches a blank or
foreign device for the cost of one read. It cannot catch an older snapshot of the same device, so the runbook also says to move `metadata/` away.

## The frozen format

`test/format/testdata/format-1.tar.gz` (130 KiB) holds both nodes' data directories: a degraded record, stored dirty bits, an intent bit,
a lost block, three reports, checksum pages, and one damaged block that only the checksums expose. It is an archive because a table is
written in pages only above 4,096 distinct checksums, which takes a 17 MB image. It holds no keys, no witness data and no quarantine file.
