# Promise check of the log, outdated replicas and backups

The independent checker of [format 5](promise-check-format-5.md) and [the payload path](promise-check-payloads-and-forwarding.md) ran on each new state of the main branch.
A model that wrote none of the product ran it, and made the reviews below. No person has checked them. The host's load average was 30 to 340 on 22 CPUs, so nothing here measures time.

## Method

Real nodes run on ext4 or XFS over FUSE disks with a volatile cache. NBD and vhost-user clients record each request and reply. Each *round* injects faults, ends them, and checks the record and both raw images.

| Promise | Faults | Check |
|---|---|---|
| 1, 2, 5: no acknowledged write is lost | Kills, pauses, cuts, power losses, restores, forced promotions, damaged logs | Every sector of every read, and the images after a crash and after each round |
| 3: equal copies | One vhost-user write in eight changes in flight | Both images |
| 4, 6: one writer | The same, with forwarding and role changes | Stale sessions keep writing |
| 7, 8, 13: reports, and no damage wins | Flipped blocks, restored images | Each report has a cause, and each damage a report |
| 9: flush order | 10,000 requests at once; a hung image | The image after a power loss |
| 10, 11, 12: no leak, and recovery without an operator | All | The pool is empty, and the pair can fail over within 60 s |
| One failed image loses nothing, and fails no request | Failing writes and syncs, also in pulses, beside all of the above | The same, and any error counts |
| A flush ends the time in which damage passes as a tear | A power loss at the flush's reply, then damage to both copies | The read is right, or fails |
| A snapshot or a backup shows one instant | Backups under load, some killed | The history, across all volumes |
| A chain equals its volume | 400 rarely written extents, discards, growth, and all faults above | `qemu-img compare` with the idle volume after each round |
| An interrupted rollback is never served; a damaged chain is never restored | Kills, failovers, role changes, promotions; flipped, truncated, exchanged and missing files | A copy of the content in memory |

### Why two planted faults were missed

Random faults under load hide them. Load pushes the log's lazy entries to the disk within a millisecond, and overwrites a lost block before anything reads it.

| Planted fault | Step that finds it | Rounds |
|---|---|---|
| `image-write-before-release` | Stop the load, send two to four requests for the same blocks, and cut the power at the last reply | 3 |
| `checkpoint-drops-payloads` | Fail both images, log four writes, wrap the ring with another volume, and cut the power | 1 |
| `no-epoch-wait`, which random load no longer showed | Hang one image under a large write, send a flush and a small write, and cut the power | 2 |

The checker now detects 34 of the 38 fault points that were tried, of 214. The same steps find nothing without the fault.

| Missed | Probable reason |
|---|---|
| `forward-without-digest` | TLS rejects a damaged segment first |
| `overtake-earlier-connection` | The range locks keep the order that the clients can observe |
| `bitmap-omits-growth` | The added blocks are zeros, as qcow2 assumes |
| `readmit-unsynced-replica` | It needs a failed write between the last copy and the readmission, and then a failover. 12 rounds did not reach that |

## Results

| Check | Commits | Result |
|---|---|---|
| The checker | 26, from a9d18a25 to 9cf803ca | 549 rounds, 1,409,400 writes, 1,874,464 reads and 507 power losses. 174 rounds had a failing image. **One finding, L400,** and one false alarm |
| Its backups | From before 52eb6c0c to 9b39ffb0 | 410 chains equal their volumes, and 50 backups under load fit the history. Only a forced promotion made a backup full |
| Rollbacks; damaged chains | Before 52eb6c0c; 99437791 | 39 rollbacks and 126 restores from damaged directories, none wrong |
| The campaign's promotions, restores, outages and migrations, with saved VMs | 2a7f944e | 60 of 60 faults pass. 15 saved VMs were restored, and 25 refused |

| Finding | Found by | State |
|---|---|---|
| [L400](../bugs/L400-failed-sync-drops-concurrent-write.md): a sole node acknowledged a write that another request's failed sync had dropped. It came with 8f138f49 | Reading that commit. Syncs that fail for 1 ms then showed it in four rounds. Lasting failures never would | Fixed. One failed sync among eight writes fails the first round before the fix, and none after it |
| A switchover failed right after a change of address | The set-up of S41's script, in about 1 run of 10 | Fixed |
| An interrupted resync copied a third of what 0.4.0 did | S38's script | 8f138f49 is the fix. On the loaded host the script passes, with 153 MiB in 60 s, and it was not compared again |
| A rollback ended the volume's snapshots silently. A manifest had no digest. `prune` could delete the only intact chain | The rollbacks, the damaged chains, and reading | Fixed |

**The false alarm.** One round reported two writers. A forwarded tool held the token while the control connection stalled, and a new tool on the primary waited with its first writes until `takeover_timeout` had ended that token.
The checker took every session older than the other node's write for a stale one. That was inferred from the logs, and a script then reproduced such a wait in 1 of 21 rounds.
The checker now exempts only an NBD session on the primary that has never written. Its writes must still fit the history, and its first one fences the forwarded session. Both held.

## Packages and runbooks

Three Debian 12 containers ran systemd, the real packages and two Linux guests, one on each protocol. Each guest wrote and read back a counter.

| Case | Result |
|---|---|
| The upgrade from 0.4.0 by the runbook, with `qemu-vms` and with libvirt | No restart and no I/O error. The longest gaps between two of a guest's iterations were 1.3 and 2.1 s on a9d18a25, and 1.4 s with libvirt on 438ee394 |
| The old daemon crashes after the installation; both nodes then lose power; the old sole primary loses power after its peer's conversion | The previous program runs each time, and the next restart converts. The counters survive |
| The same with libvirt | The previous program lacks `CAP_KILL` under the new unit, so it suspends no VM. `status` says so, and now the runbook does |
| A failover, a switchover with migration by `qemu-vms`, a power outage, a replaced disk, restored files, an outdated sole node, a forced promotion and a rejoin | Each works from its text |
| A node has no record | **Failed:** after the last step every read failed, since the checksums belonged to the lost superblock. The runbook now has the repair, and works |
| The nightly backup, the rollback and the restore | They work from their text. The guest boots with the backup's counter |

Not tried there: libvirt's migration, which needs an SSH server, three witness members, `fleet confirm-witness`, `confirm-pair` and a freeze that succeeds.

## Earlier bugs

175 of the earlier bugs' scripts ran on e3ea59d5, with [their adaptations](earlier-bugs-on-format-5.md), and 152 passed. None of the others shows lost data outside the assumptions.

| Scripts | Result |
|---|---|
| S32, S33; O18 (2), O21 | They pass with the `dbus-vmstate` object; with `switchover --restart-vms` |
| S38, S41, L66 | They pass on a later commit |
| L14 | A disk drops 100 acknowledged writes, and its node is killed. The replay repairs 9 of them without a report, which is now a stated assumption. The data is right |
| L55, L63 | Class 3, as before |
| L50, L51, L64, O31 | They stop at the refusal that is now the right outcome |
| S02 with a deep queue | It forbids the exclusion of a disk of 200 writes/s, which is now intended |
| L67, O26; S12's rack outage, S24 | They fail, or stop in their set-up, on 0.4.0 too |
| O13 | It missed its ratio under load. With 3,000 blocks and side by side, it takes 6.1 s, and 6.4 s on 0.4.0 |
| **No result:** S34, O22; S17, S19 | The first exceeded its timeout, and the second's VM did not start in its set-up. The last two were not run |

## Changed tests and reclassified rows

| Subject | Verdict |
|---|---|
| The lists `ci`, `control-plane`, `datapath`, `engine`, `forwarding`, `scale` and `safety`, and the oracle's changes since [the last review](review-of-format-5.md) | Confirmed from the differences of the oracle, and of most of the changed tests. None lets a read return other data |
| The lists `access`, `campaign`, `per-vm-hooks`, `tokens`, `witness`, `backup`, `shrink`, `sick` and `tracking` | Confirmed from the lists, from two differences, and from the existence of the tests that they name as replacements |
| `TestReleasedFormats`, `TestInterruptedConversionEndsWithoutLegacySums`, `TestBlockThatGuestHasReadAfterOutageSurvivesFailover` | Confirmed. The last one is weaker than in 0.4.0, within the fourth inherent limit |
| The campaign dropped `no-epoch-wait` | The reason given is wrong: the barrier is observable from outside, with a hung image. The simulator tests it, so the rule is guarded |
| The oracle excuses a resync over damage if the source had a payload at the exclusion | Confirmed as class 3. The excuse is wider than its proof, since it also covers a payload whose record was closed |
| The oracle allowed any earlier write after a promotion if the node's log had ever failed | **Rejected:** that excuses the loss of flushed writes. It now allows only the writes that were open, which is confirmed |
| The oracle excuses damage on either node if only one has a payload | Accepted, and wider than needed |
| S135 | Reclassification confirmed, by reading. A member's earlier disk can stop the witness. If its old records prevailed, they would have an earlier incarnation, and so permit no takeover |
| O94 | Confirmed, by reading. In the package every hook has its timeout. Without the service a leftover hook can start or stop a VM, and tokens keep that VM from writing |

About 90 files in `journal/bugs` name only tests that no longer exist. Most belong to mechanisms that format 5 removed. The lists say so by file name, and the review did not trace each.
