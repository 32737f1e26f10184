# Promise check of release 0.5

A model that wrote none of the product recorded what clients sent and received while real nodes failed, and checked that against each promise. No person has checked its work.
It ran on ten earlier commits, and again on the frozen code, 58a56750. **It found no lost or wrong data.** The checker shares no code with the product, and is not part of the project.
The host's load average was 20 to 370, so nothing here measures time. [The previous check](promise-check-log-and-backups.md) has the earlier results.

## Method

- **Histories.** Nodes run on ext4 or XFS over FUSE disks in memory, whose power loss drops or tears unsynced blocks. One image has a disk of its own. NBD and vhost-user clients send overlapping requests to both nodes.
  A *round* injects faults, ends them, and checks the record, both raw images and the reports. Each volume has 128 rarely written extents, so that a lost write is read before it is replaced.
- **Guests.** Two servers in network namespaces run libvirtd, sshd, the hook service and an unprivileged node. Two emulated Linux guests, one on two vhost-user disks and one on NBD, sync and reread numbered files on ext4, and print each number.
  Migrations use the hook's default, `qemu+ssh`. The second guest comes from a template. A *step* is one operation or fault.
- **Roles.** Each certificate calls each method of the control API on both nodes, and three commands at the witness. The expected results come from the guide.

## Promises

The numbers are those of [the guarantees](../../docs/reference/guarantees.md#promises). The brief's five promises are 1 and 2, 3, 4, 5 and 7, and its rules for scale are 8 to 10.

| Promise | Faults | Check |
|---|---|---|
| 1, 2, 5: no acknowledged write is lost | Kills, pauses, cuts, and power losses of one node, both, or both with the witness | Every sector of every read, and the images after a crash and after each round. A guest's boot finds every acknowledged file |
| 2: a sole node's flush needs the witness | A cut of the witness | No flush succeeds for a later write |
| 3: equal copies | One vhost-user write in eight changes in flight | Both images |
| 4, 6: one writer | The same, with forwarded clients; an emptied or restored witness | Stale sessions keep writing, and must fail |
| 7, 8, 13: reports, and no damage wins | Overwritten blocks, read errors | Each damage has a report. Without a disk fault, only a power loss's tear and a promotion may have one |
| 9: flush order | 10,000 requests at once; a hung image | The image after a power loss |
| 10, 11: no leak, and recovery without an operator | All | Every request ends, the pool is empty, and the pair can fail over within 60 s |
| 12: an old or empty disk never serves | A restored disk, image or metadata; an erased node | The history |
| One failed image loses nothing | Failing writes and syncs, also in pulses, and a full disk, on either node, beside the faults above | The history |
| A role change fails no request; a migration restarts no guest | Bursts; `vms migrate`, `virsh migrate` and `switchover` | Any error or boot counts |
| A fault in a migration leaves one VM with every write | Power losses, cuts, pauses and kills of either end | The guests' files, and `e2fsck` |
| A forced promotion keeps one whole history, and is refused beside a serving peer | An excluded node; an emptied witness | Earlier writes are present, and the peer's later ones absent |
| A sole node waits for `fleet confirm-witness` | A power loss of everything | No write before the command, and all data after it |
| A backup shows one instant of all its volumes | Load, kills of the command, and the faults above | The history, as `qemu-img` reads the chain |
| `--freeze` leaves a clean file system, and always thaws | Kills of the command | No journal needs recovery, and the guest goes on |
| An interrupted rollback is never served | Kills, power losses, role changes | The volume is closed, unchanged or equal to the backup. A guest boots with the backup's last file |
| A role may do only what the guide says, and a node's certificate nothing | Paths, adoptions, revoked keys, and 21 bad texts in each field of a VM's definition | The error code, and the files on both nodes |

## Results

| Count | 58a56750 | Earlier commits |
|---|---|---|
| Rounds; those with a failed image or a full disk | 66; 26 | 292; 131 |
| Acknowledged writes, trims and zeroings | 175,983 | 1,101,330 |
| Of those, mutated; on a sole node; forwarded, at the least | 6,891; 10,983; 11,270 | 34,073; 34,741; 18,757 |
| Checked reads | 319,737 | 1,471,083 |
| Power losses of a node; blocks that they dropped or tore | 72; 516 | 273; about 4,200 |
| Role changes; forced promotions; confirmations of the witness | 37; 3; 2 | 83; 7; 1 |
| Checked backups; rollbacks, and interrupted ones | 18; 10, 4 | 122; 45, 18 |
| The guests' steps; acknowledged files | 30; 5,763 | 145; 26,873 |
| Of those steps, migrations; migrations with a fault; forced promotions; rollbacks | 7; 3; 2; 2 | 18; 41; 3; 6 |
| Frozen backups | 6 | 32 |
| Checks of the roles | 861 | The same |
| The longest time until the pair could fail over | 17 s | 53 s |

So no round exceeded promise 11's 60 s, as four had before. The 53 s included a rejoin after a forced promotion. In the next longest round, the pair was in sync after 12 s, and the image check took 28 s more, at a load average above 200.

| Finding | State |
|---|---|
| [O580](../bugs/O580-moved-vm-is-reported-as-stayed.md): `vms migrate` said that a VM had not moved, although it had | Fixed. The check did not reach that case again |
| `start-vm` passed a name with a newline to the hook | Fixed, and not checked again |
| `create-volume` ignores a third element of `paths` | Open. The description forbids it, and that path is not used |

Four alarms were faults of the checker or its host:

| Alarm | Cause | Change |
|---|---|---|
| Two nodes lost synced metadata at a power loss. One's ext4 was corrupt, and the other got 646 reports | Both had the loop device that a benchmark had left as `write through`, which drops every flush. No read was wrong even so | The checker sets the cache mode. 15 rounds of the same steps then passed |
| Requests were unanswered after 40 s | A flood was draining at 200 requests a second | It requires a reply every 30 s, as the previous checker did |
| A guest had I/O errors | Its daemon had been paused, and the peer had restarted the VM. The hook killed it within 0.2 s of the daemon's return | Only a guest that has been replaced may have errors |
| An upgraded node did not start | The script stopped 0.4.0's primary 50 ms after its peer's upgrade, without the package's previous release. The refusal is documented | None. Four other upgrades passed |

## Planted faults

The histories detect 23 of the 32 fault points that were tried, each within three rounds of steps that aim at it. Three of them needed another script. For 16, the same steps ran without the fault, and found nothing.

| Detected as | Fault points |
|---|---|
| Lost or invented data, or different copies | `no-freeze-copy`, `image-write-not-durable`, `zeroing-not-durable`, `checkpoint-drops-payloads`, `failed-write-back-drops-payloads`, `ignored-write-error`, `outdate-only-in-memory`, `read-without-lease`, `promote-stale-node`, `trust-restored-witness`, and with `plaintext` both `skip-payload-check` and `forward-without-digest` |
| A wrong backup or snapshot | `bitmap-omits-zeroing`, `bitmap-omits-replayed-record`, `snapshot-ignores-zeroing` |
| A broken order, or service without the witness | `no-epoch-wait`, `flush-before-publication`, `serve-without-witness-lease` |
| A false or unrepaired report, or no recovery | `acknowledge-before-done`, `write-before-record-commit`, `scan-ignores-payloads`, `missed-write-stays-synced`, `sole-write-not-dirty` |

| Missed | Probable reason |
|---|---|
| `image-write-before-release`, which the previous checker found; `log-accepts-torn-payload` | The power loss must come within milliseconds, and hit the right blocks |
| `hole-hides-missed-write`, `readmit-unsynced-replica` | Each needs a write in a short window of a resync |
| `rejoin-before-resync`, `resume-without-token-check`, `promote-beside-lease-holder` | Another safeguard holds |
| `resync-omits-bitmaps`, `promotion-keeps-bitmaps` | A node that lacks the bitmap makes a full backup |

**The guests' check has detected no planted fault.** It missed `no-dirty-log-for-buffers` in 8 migrations, probably because the guests soon overwrite their read buffer. With `sole-write-not-dirty`, the pair had 27 reports after one failover, which that check forbids, but the run was stopped before its verdict.

## Not checked

- **Races of one failed image.** Both misses in that code are races, so it rests on the simulator and the model. The checker also accepts any repaired report in a round with a disk fault.
- Restores of a sole node, clones, damaged metadata files, damaged backup chains, saved VMs, `qemu-vms`, and `fleet restart`.
- KVM, systemd and the package. The guests' servers lose no unsynced block at a power loss, and neither does the witness.
- Full-size volumes, the bound on memory, the 24 hours of a verify cycle, and its cost. The load was about 400 requests a second, with bursts.

## After the last changes to the core

The five-minute form of the check passed on d98973c0, which has the last fix of L511 and that of S513, and detected its planted fault. Only the importer has changed since.
