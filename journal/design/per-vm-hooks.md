# Per-VM hooks, and live migration

Release 0.4.0 derived each VM's state from its volumes' records. A volume can have several VMs in turn, a reader beside its owner, or none, so each fix added a list: displaced, sharing and superseded VMs, stop requests, exit statuses.
That was about 900 lines, and [O04](../bugs/O04-crash-taken-for-power-off.md), [O114](../bugs/O114-failed-switchover-starts-powered-off-reader.md) and [O93](../bugs/O93-vms-stop-undone-by-promotion.md) were still open. No VM could run on the secondary either.

Now the hooks tell each VM's state, and the [supervisor](tokens.md) starts and kills single VMs through them.

## Where the exit reason comes from

| Hook | Option | Verdict |
|---|---|---|
| libvirt | Persistent domains | Rejected. A definition without a UUID gets another one on each node, which then refuses the migration. `virsh create` and a changed file conflict with the leftover too |
| | A listener for events, or the domain's log | Rejected. One more process that must never be down; the log is no interface |
| | **Persistent only from the first check that sees it run until the first after its end** | Chosen. The reason then moves to a file, since libvirtd forgets it at a restart. A metadata element keeps the hook from undefining an operator's own definition |
| QEMU | A wrapper process | Rejected. With `-daemonize` nothing can wait for QEMU, and without it the hook needs another sign of a finished start |
| | QMP events in a file | Rejected. A guest that resets in a loop would fill `/run` |
| | **The PID file** | Chosen. QEMU removes it at an orderly exit. A VM's own user cannot, so the path is a link into a private directory, whose target QEMU removes |

A libvirt domain that ends before its first check leaves no reason. The node's list of processes then says that it has run, so it counts as off.

## Users' own hooks

They are promised `TWINDISK_POWERED_OFF_*` and the lists of processes, so some record had to stay. `serve/vmhistory` keeps it **by process instead of by volume**. Displaced, sharing and superseded VMs then need no code,
and the earlier tests of those cases pass unchanged with the features hidden. Two guesses went without a replacement: the exit status from a pidfd, and "an NBD VM that never wrote has not started".

## Where the design was silent

| Case | Decision | Why |
|---|---|---|
| The hooks' kind before the first check | Both nodes' kinds are kept in the run directory. At the first start of a boot, role hooks wait for the check | A secondary would otherwise run `on_demote` for all VMs at each start. The features are printed first, and count even if the check then fails |
| A node of 0.4.0 with the new hook file | The features are printed only if `TWINDISK_VMSTATE_OBJECT` is set | That node would take the line for an error |
| A powered-off VM in host maintenance | `switchover` stores it as stopped | The primary forgets a silent node's reports, so the reboot would boot it. Remembering them was rejected: a host's shutdown powers off VMs that the peer must start |
| `vms stop` beside a start | The command locks the run directory, and no `on_promote` begins meanwhile | It must work without a daemon, so the daemon cannot order it |
| A killed process | The hook gets its ID too | A VM can forge another's name, and then lose its own token |
| A VM's name under libvirt | The domain's, and no longer the file's | The node knows a client only by that one |
| Migration events | A second feature | A per-VM `on_demote` that ignores `TWINDISK_EVENT` would kill the VM |
| A migration whose hook is killed | The next check cancels it, by a lock that the hook held | It also covers a crash of the daemon or the service |
| What a failed migration leaves | A destination without a source, a source whose destination runs, and a second instance without tokens are killed after 8 s | None of them loses a token, and each would keep the primary from restarting the VM |
| A destination without the object | It is refused its disks at once | The migration would complete without `Load`, and the VM be killed. libvirt gives the destination the source's XML, so this also refuses a source without it |
| A domain of 0.4.0 | `vms migrate` adds the object to the source, and the object and a user to the destination | So its first migration also ends [K21](../bugs/K21-access-control-gaps.md) for it |
| The guest's memory | libvirt tunnels it through SSH. `qemu-vms` uses TLS with a key for each migration, which travels over the nodes' connection | Replication is encrypted by default. An open port would also let anyone feed the destination |
| Who ends a plain QEMU's source | Its hook, once QEMU reports completion with `return-path` | Without that capability the source completes even if the destination then refuses the state |

## What faults at each step found

`bench/migration.sh faults` holds two guests' migrations at four steps, and injects eleven faults in both directions. Each guest counts on its disk, so a lost write or a second writer shows as a repeated number.

| Finding | Cause | Fix |
|---|---|---|
| The kill of the source's daemon crashed a VM on NBD, in 3 of 7 runs | The next check sent `migrate_cancel` just as the final pause began. QEMU 7.2 then seems to resume the VM with inactive disks; its message was not captured | The first check sets the downtime limit to 0, and the second cancels. `pause-before-switchover` would add the hook's polling to every pause |
| A killed command rebooted a VM whose source had offered its volumes | The destination loaded the state between the decision to discard it and its kill, so its source had ended too | The node fences the destination first, so its `Load` fails |
| A `receive` of `qemu-vms` failed without a message, once in several hundred migrations | By reading: a check wrote to the monitor before QEMU had opened it, and then held its lock while it waited | No check uses the monitor while `receive` runs. The failure was not reproduced, before or after |
| By reading: a silent destination leaves its source paused until TCP gives up | | The source's node cancels a migration after 8 s without its peer |
| By reading: a run directory that outlasts the boot keeps every VM off | The hooks' files and the list of processes were not bound to the boot | The list is, and at a boot's first check no earlier exit counts |

After those fixes all 88 cases passed once. A guest rebooted in 12 of the first 68, each time after its own server had been lost, paused or without a daemon.

## The pause

The nodes log how long an offer, a load and a claim take. Their sum leaves out QEMU's other D-Bus calls, about 4 ms in the prototype, and the vhost-user handshake. The guests are emulated, with 128 MiB, and the host was busy in every run.

| Other load | Migrations of each guest | Its writes' p50 | Sum on vhost-user: p50, max | On NBD |
|---|---|---|---|---|
| 200 writes/s, 32 CPUs | 6 | 0.6 ms | 1.8, 3.5 ms | 2.0, 6.5 ms |
| 200 writes/s, 10 CPUs | 6 | 1.2 ms | 4.1, 4.8 ms | 3.9, 8.6 ms |
| `peak-4k`, 10 CPUs | 6 | 3.1 ms | 6.7, 48.6 ms | 13.2, 36.2 ms |
| `peak`, 10 CPUs, which did not carry it: its p99 was 50 s | 12 | 187 ms | 34, 53 ms | 40, 59 ms |
| 1,000 writes/s under libvirt, at a load average of 250 to 330 on 22 CPUs | 40 | 99 ms | 66, 798 ms | 50, 733 ms |

No guest saw an error or a wrong byte. [Later runs](failure-figures-of-0.5.md#migrations) beside `peak` at 10,000 writes/s had a median of 6 ms, and a longest sum of 21 ms.
If it is missed on a quiet host, try these first: the control loop runs in the background while the node is busy, and an offer flushes before it stores the save ID, which flushes again.

Both servers were rebooted in turn under 40 Linux guests and libvirt, at a load average of about 280, and no guest rebooted. The switchovers took 98 and 90 s.

## Limits

- libvirt's connection was a Unix socket in every run. The default, SSH, has not run, nor has any KVM guest.
- While a node's disk has failed, its commands reach the primary over the forwarding connection, which carries none the other way. So `vms migrate` and `vms stop NAME` for its VMs must run on that node.
- A VM of `qemu-vms` from 0.4.0 has no monitor that answers, and migrates only after its next start.
- `qemu-vms` shows a paused VM as running, and a QEMU that ends itself with an error as off.
- If the destination's server dies in the final pause while the source's socket is full, QEMU's monitor does not answer, and the VM stays paused until TCP gives up.
