# Following the runbooks as a new operator

## Problem

The tests drive pairs that `cluster up` creates, as root, from a checkout. None of them shows that the package, the service
user and the text of `docs/runbooks.md` work together. A model that had written none of the code wrote the runbooks and then followed them.

There were three trials: one of release 0.1.0 on one machine, [one on separate machines](#second-trial-separate-machines) before 0.2.0,
and [one against other programs](#third-trial-other-programs) before 0.2.1.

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

## Second trial: separate machines

Another model that had written none of the code followed the README and `docs/`. Five AMD EPYC virtual machines ran three witness members
(2 vCPUs) and two nodes (8 vCPUs, ext4). **They did not boot systemd themselves,** so each ran Debian 12 with systemd 252 as PID 1 in a
`systemd-nspawn` container on the host's network. There the package was installed with apt, and its own units ran. The guest was Linux 6.1
under `qemu:///system` without KVM, started by the `libvirt-domains` hook; it fsynced a counter in a loop. The container needed libvirt's
cgroups and namespaces turned off. The `qemu-vms` hook ran under systemd only in a rehearsal on one machine, as did most of the mistakes below.

The old version was 14ccbf7, and the new one 1ad70d9. Each figure is one run. The network is tunneled: one plain TCP stream between the
nodes carried 45 MB/s in a 3 s test after the replacement, and the disk took 2.3 GB/s. So the import and resync times probably measure the link.

| Step | Result |
|---|---|
| Installation, witness, pair and certificates, with host names | Healthy within 2 s of `systemctl enable --now` |
| Upgrade of the witness, under 2,000 writes/s of `peak` on 8 volumes | No error |
| Upgrade of both nodes under that load and the VM, after a downgrade of the secondary | No error, wrong read or reboot. The longest stall was 0.32 s for the simulated guests, and 1.1 s for the VM, since QEMU retries once a second |
| Import of 2 GiB of random data: raw into a thick volume; qcow2 into a sparse one | 18 s; 30 s. Both equal to the source |
| Import of a sparse raw image of 1 TiB that holds 1 GiB | 8.5 s, and equal to the source |
| A damaged block on the secondary; two on the primary | Found by `verify run`; by a read, which returned the right data. Both attributed and repaired |
| The primary cut off, and then destroyed | The peer served after the 3 s timeout, and had started the VM 1.6 s later. The VM found its last synced counter, 3266 |
| A new server with an empty disk | 6.7 GiB of data in 1 TiB of volumes took 145 s, with a restart of the new node in between. `verify run` then matched |
| Switchover to the new server, with the VM stopped first | 0.2 s, and the VM started there |
| A witness member with an emptied directory | Ready after 7 s |
| `node.toml` with a BOM and CRLF, or as UTF-16 | Loaded. A Latin-1 comment or curly quotes give an error with the line number |

Not tried: a host that boots systemd and is rebooted, KVM, AppArmor, and a guest that obeys the power button.

### Faults found and fixed

| Mistake or event | What happened | Now |
|---|---|---|
| A truncated qcow2 file | `qemu-img convert`, which does the import, succeeds on it | `qemu-img check` runs first |
| A thick volume larger than the disk, which is the default for a large sparse image | It filled the data directory, and then `volume delete` failed too | Refused in 54 ms, from the primary's free space |
| Only the secondary has a wrong witness address | The primary said `Can fail over: yes`, and neither the status nor the log gave a cause | The primary reports it, and the secondary gives the error |
| No VM definitions on a new server | The hook looked for them only at a promotion, so the first sign would be a failover without VMs | The secondary's hook fails at its start, which `status` shows |
| A hook appended to `node.toml` | `unknown key "witness.on_promote"` | `init` writes dotted keys, and no `[table]` line |
| A typo in `node.toml` before a restart | Nothing could check the hooks or certificates first, and a primary that fails to start loses its role | `node --check` |
| A qcow2 file with `--format raw` | Reported as ready | A warning. A refusal would let a guest block the import of its raw disk |
| Host names in `init pair` (from reading the file; not reproduced) | The node bound its own name, which Debian's installer maps to 127.0.1.1 | It binds all interfaces, as the witness does |
| An upgrade | Both builds called themselves 0.1.0, and nothing showed the running daemon's version | 0.2.0, and a `Version` line in `status` |

### Left as it is

- A failed hook stays in `status` until its next run succeeds, even if the VM is then started by hand. That blocks the upgrade runbook's
  `status --check`, which is the safe side. A restart of the node runs the hook again.
- The two nodes' timeouts and `degraded_writes` may differ without a warning. They must, briefly, during a rolling change.
- A resync's progress counts holes, so it began with 933 GiB to go for under 7 GiB of data.
- With a broken configuration, systemd restarts the node without end. In return it comes up by itself once the file is fixed.

## Third trial: other programs

Some documented paths had never met the real program. All ran on one busy machine, over loopback. Each figure is one run.

| Path | Programs | Result |
|---|---|---|
| An existing etcd cluster: three members, their own CA, authorization on | etcd 3.4.16 (conda-forge), 3.4.23 and 3.5.30 (Debian) | `fleet register`, `fleet status`, a switchover and `fleet remove` worked. With one member killed, the survivor served 3.0 to 3.2 s after the primary's death. A pair could not write outside its prefix |
| Alerts, on four live pairs | Prometheus 2.42 and 3.5 | A damaged block, a lost block, a failed hook, a dead primary and a dead pair fired exactly the expected alerts, 7 of the 13. The other six have only `promtool test rules`. The documented TLS scrape worked as written |
| The dashboard | The same | All 14 queries returned data. Neither Debian nor conda-forge supplied Grafana, so the layout is untested |
| `test/qemuvm` and `test/e2e`, with `reconnect-ms` substituted | QEMU 11.1.3 with Linux 6.1 and 6.12; libvirt 11.3 | Passed, with daemon restarts, stale VMs, import and NBD. libvirt 9.0 could not start that QEMU |
| The packages that run other programs, on Debian 13 | QEMU 10.0.13, Linux 6.12, libvirt 11.3 | **No guest booted:** see below |
| `make demo` and `make test` in a fresh clone, on Debian 12 | | Passed, in 38 s and 174 s |
| 70 variants of the three TOML files (encodings, line ends, typing errors) | | 45 loaded correctly, and 25 were refused with the cause or the line. None was misread |

### Faults found

| Step | What happened | Now |
|---|---|---|
| Setting up for an existing etcd | Only `init witness` created the CA, and it takes one or three members with two ports each. Every file then needed edits by hand | `init etcd` |
| A pair that is not registered there | `the witness is unreachable`, and `permission denied` | `status` names `fleet register` |
| A pair with both nodes down | The panel "Pairs that cannot fail over" left it out, since it has no series | It counts for a day, as in the alerts |
| A trailing space in a VM's `.args` file | Passed on as part of the argument | Ignored |
| The `qemu-vms` hook on QEMU 11.1 | A warning that `-mon` is deprecated | `-monitor chardev:`, which 7.2 also accepts |
| `make test` on Debian 13 | `promtool` has moved to a package of its own | Either package is used |

`example.args` and `test/qemuvm` still say `reconnect=1`, which QEMU 11.1 refuses by name. No spelling works in both 7.2 and 11.1.

**QEMU 10.0.13 announces a smaller queue than it offers.** It requests an in-flight region for `queue-size`, 128 entries, but its monitor
shows a default of 1,024. SeaBIOS then takes 256 and Linux 1,024, the log does not fit, and the daemon closes the connection at each retry.
13 tests failed. 7.2 and 11.1.3 offer what they announce, so trying only the newest version would have missed it. With `queue-size=1024` the firmware starts the device.
Sizing every log for 1,024 entries would move the logs, which running VMs keep across an upgrade or a downgrade. So the region now has a second
log of that size per queue, after the old ones, and the 13 tests pass.

### Removing a pair

A retired pair kept `fleet status` at exit code 1, and its certificates stayed valid for five years.

| Option | Result |
|---|---|
| Delete the user and the role | Not built. A member registers any valid certificate whose user is missing, so a leftover or stolen node would return |
| A list of removed pairs that registration consults | Not built. Members of 0.2.0 would ignore it |
| Keep the user and the role, and revoke the permission | Chosen. Registration already skips a user that has its role, and a stock etcd behaves the same |
| Also delete the pair's keys | Built first, and dropped before it was committed. Its test passed, since a missing record lets no excluded node serve. But by `mayWriteRecord`, a forcibly promoted node rewrites a missing record, so after two forced promotions and an undone removal, the stale one could serve |
| Keep the keys, and mark the pair as removed | Chosen. Undoing a removal restores the exact state. The name cannot be used again, which the old certificates forbid anyway |

The check for running nodes compares etcd revisions over 12 s. The `silent` health would not do: it also covers a live node with a wrong clock.

For a stolen node, renaming the pair in place failed, because the metadata names its pair. Moving the survivor's images into a new pair worked, by
import and by adoption. The witness and the survivor then both refused the old certificate. That costs downtime, which revoking single certificates would avoid; it is not built.

## The runbooks for a slow pair, host maintenance and a stolen key

A model wrote these, and followed them once on a `twindisk cluster up` pair (commit 9c2f2b3), with one QEMU under the `qemu-vms` hook and `twindisk-guest` as the load.
There was no systemd or libvirt: signals replaced `systemctl`, and removing the run directory's `volatile/` replaced a reboot.

| Runbook | Result |
|---|---|
| A slow pair | `top` showed the `neighbor` guest at 521 MiB/s. A limit of 20 MiB/s lowered the other volume's p99 in `top` from 14 to 2 ms. No slow disk or link was injected |
| Host maintenance | The switchover moved the VM, and the stopped node was healthy again within 2 s of its start. After both were stopped, the secondary first, the former primary served alone |
| A stolen key, server kept | The primary's key was replaced under load, with two reconnects and no change of term |
| A stolen key, server lost | Peer and witness both refused the secondary's old key. It rejoined with the new key and an empty disk. Over both cases the guests had no error, and stalled for at most 0.5 s |

The trial found two faults in the text. "Change the configuration" waited for `status --check` after the secondary's restart, which never passes while only one node has
a new hook: it now waits for `Can fail over`. And "Replace a disk" and "Replace a server" left a warning that only `twindisk acknowledge` ends.
