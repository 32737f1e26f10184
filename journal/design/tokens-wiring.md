# Wiring tokens into the daemon

[Tokens](tokens.md) and [forwarding](forwarding.md) need a store in the log of format 5, and front ends that use them. The daemon has both.
This page describes the first step, in which VMs still followed the role. [Clients across role changes](role-changes.md) has the rest.

## The parts

| Part | How |
|---|---|
| The store | A change is a flush that first appends an entry of 40 bytes, so it is held, repeated and published like one. The state's header has the value and its position |
| A connection | A replica takes the listed one's value, or the later of two. Every `Advance` frame carries the primary's, which covers a sole node's change during the merge |
| A forced promotion, `--accept-loss` | The first clears the value, and the second the save ID |
| Role changes | `block.ErrNotPrimary`, and `Pair.AcquireVolumeLoop`, which keeps a volume's loop in both roles |
| The front ends | Each granted connection has a `holder.Session`. `attachment.Registry` still admits a client first, because the hooks need its record of VMs |
| Deleted | `clienthistory`, stop markers, the markers of proxied clients and the list of snapshot readers |

## Decisions

| Case | Decision | Rejected |
|---|---|---|
| The former primary dies right after a switchover | `ClientsFollowRole` ends the peer's attachments at once. Its demotion fences its clients anyway | Waiting for its report or `takeover_timeout`, which NBD negotiation does not outlast. Ending them in the switchover would not cover a handover after a disk failure |
| A VM that runs at the upgrade | `attachment.Registry` keeps its record, so the owner stays reserved and fenced processes stay fenced. The owner gets its token when it reconnects. The first daemon imports the started VMs, since one that 0.4.0 has restored has `-incoming` for good | Tokens from the converter. It would have to write the run directory too, and the reservation exists already |
| Its saves | They have no IDs, and need `volume allow-restore` | `object-add`. libvirt does not record it, so the save would hold a section that the restored QEMU lacks |
| The object under libvirt | The hook appends a `<commandline>` to the definition | `volume xml`, whose output is one disk, also for `attach-device` |
| The override | One permission for each volume, in memory, which the next client uses up. It does not override a save ID | A VM's name, which plain QEMU lacks |
| A restored VM whose command line is hidden, without the object | On vhost-user, a first queue start at an index other than 0 counts as `-incoming` | Admitting it, which 0.4.0 did not |
| A hidden process on NBD | It needs a URI, unless it is the importer, or the owner from 0.4.0 | Trusting a process with a D-Bus connection. That is restored concurrently with its disks after a restart |

## What the tests with real processes found

The simulation had passed with each of these.

| Fault | Fix |
|---|---|
| Each NBD connection had its own device, and the server bounds memory by device. So stalled clients had no common bound | `Export.ClientDevice`. Connections then share their requests, so `Release` clears the token |
| The record was full after about 2,000 connections of tools | Plain tools with one token share an entry |
| A tool that joined a token waited for the started writes of the others | A call that changes nothing does not lock the gate |
| No tool could read while writes were refused | It gets a read-only export once the store fails. It still waits for that, up to `io_hold_timeout` |
| A vhost-user disk that was unplugged during a restart kept its token | `Registry.Detach` |
| A save carried the volume's size, which a paused guest does not know | It carries the size that the front end last read |

## Limits

- A VM cannot start or be saved while writes are held. In 0.4.0 it booted, and then waited.
- No save of a VM behind a proxy is checked. A hidden VM without the object is admitted if its first queue's index is 0.
- A VM that arrives with `-incoming` from other storage needs `volume allow-restore` too.
- No AppArmor or SELinux policy was tried, nor libvirt with a real node: the hook's test uses the real D-Bus server with a recording handler.
- The attachment model has the entry, as the rule `JoinTakesLaterEntry`. In the product only a table test covers `join-keeps-own-attachment`.
- A save whose vhost-user connection ended without a clean stop is not refused ([L261](../bugs/L261-save-after-unclean-queue-stop.md)).

## What has run

No test is known to fail, but the whole suite has not run on one commit.

| Tests | Result |
|---|---|
| `test/attach`, `e2e`, `knownbugs`, `format` | Pass, on the final product code |
| `test/upgrade`, `volumes`, `qemuvm`, `packaging`, `simulation/attachments` with 1,500 seeds, the campaign's `TestEveryFaultKeepsThePromises` | Passed before the last fixes or merges |
| `test/backup` | One test failed on a message's wording, and passes alone since |
| `test/recovery`, the unit tests as a whole | Interrupted, without a result |
| `test/simulation`, the campaign's other tests, and all but three fault points, including the moved `no-freeze-copy` | Not run |
| The scripts of L51, L151, L241, L242, S174 and S175, with the object added | No violation. In that of L237 the save fails, and in that of L153 the first write. That of K14 was not run |

`peak-4k` on tmpfs, in alternating runs of 10 s on a busy host, shows no difference beyond its noise. A quiet host must repeat that.

| Cores | Without tokens | With tokens |
|---|---|---|
| Primary | 1.34, 1.33, 1.28 | 1.27, 1.50, 1.31 |
| Secondary | 0.80, 1.03, 0.98 | 1.01, 1.01, 1.01 |
| Both, in one earlier pair of runs at a load average of 170 | 1.38 | 1.59 |

## Remaining steps before a release

1. Run the whole suite.
2. Confirm or undo the two cases of [L51](../bugs/L51-restore-vm-over-changed-volume.md) that became assumptions.
3. Try AppArmor ([S260](../bugs/S260-confined-qemu-lacks-vmstate-socket.md)), and fix L261.
