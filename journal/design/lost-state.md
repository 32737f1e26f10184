# Rollbacks that nothing remembered

## The problem

[Incarnations and the lease](incarnations.md) left four ways to old data or two writers. Each now has a scenario in `test/simulation/restore_lost_state_test.go`
or `internal/membership/instance_test.go`, which fails with its fault point.

| Case | Cause |
|---|---|
| A sole node's metadata is rolled back, and the witness loses its data. The pair forms from the excluded peer, and undoes writes that the image still holds | "Both connected nodes" confirmed the record, although one of them had forgotten its exclusion |
| A sole node is restored or cloned unnoticed | The checkpoint number rose only after a write, up to 2.5 s later. An idle node's backup stayed current for up to a minute of idleness, and then through the first seconds of writes |
| Both nodes are restored to one moment | Each node published its own number every 5 s, and checked only its own. One that missed either was taken for the authority |
| Two lease holders after a restore of the witness | A node that had once held the lease confirmed its record at once |

## A node that has lost state cannot vouch for the record

| Option | Verdict |
|---|---|
| Compare in full, and leave blocks undecided that match neither node's checksums | Not built. It is the most available, but the peer must then be kept from excluding the node until the comparison ends, and a write that restores older content is missed |
| Wait only if the witness visibly lacks the record | Rejected: a restore to before the exclusion looks like a restart |
| Wait if the image fails its probes after a reboot, and the witness lacks the record | Built and removed. A power loss explains mismatches in marked regions, so it caught 12 of 16 runs, and it stopped a pair whose image had only been restored (seed 78 then) |
| **Connect only after seeing a confirmed record** | Chosen: `State.ForgottenTerm`. The run directory bounds the forgotten term, so a restore within one boot needs no operator unless a term was really lost |

The price: if the whole witness restarts and a node returns without its metadata before the pair has confirmed its record, an operator must choose.
In 6,000 seeds of `TestRandomFaults` the operator then twice promoted a node without a volume list, which was the test's error.

`TestRandomLossOfStoreAndWitness` draws both losses together. It passed 4,000 seeds with the rule, and about 45 of 1,000 failed without it.

## Making a backup stale sooner

| Change | Window before | After |
|---|---|---|
| Each renewal first stores a new number, waiting at most 1 s for the disk | About 4 s of writes, from a backup up to a minute older | From the last renewal: 1 s |
| An idle pair makes a checkpoint every 5 s | A minute | 5 s |
| The primary publishes both numbers within 1 s and at a clean stop, and checks the secondary's before it confirms | 8 s, and unbounded if the secondary could not reach the witness | About 3.5 s, and none after a clean stop |
| The superblock stores its files' inode numbers and birth times | | None for a file-by-file copy |

A busy pair now writes to the witness up to once a second, where its two nodes wrote twice in 5 s. The fleet measurement was not repeated with that.

A machine's identity would also expose a block-level clone. The DMI UUID is readable only by root, which the daemon is not. `/etc/machine-id` is cloned with the
system disk, and changes at every boot of a host with a read-only root, where a power loss of the rack would then need an operator. Neither is used.

## A new incarnation waits for one lease period

Waiting always would stall every degraded pair at every restart of the witness. A node whose own lease is still valid knows that nobody has replaced it, and so does an
in-sync pair with its listed instances and no pending swap. Every other confirmation waits. The wait alone left a race between a copy and its original if both leases had lapsed.
So a node first writes its record back with the old incarnation, which permits nothing and makes the replaced one `diverged`.

## What cannot be closed

In each row the two histories leave the same bytes on every surviving disk and the same witness, and the first must recover without an operator.

| Must continue | Should refuse | Why it is inherent |
|---|---|---|
| A sole node loses power at time T, after its last renewal | A block-level snapshot is taken at T, the node acknowledges more, and is then restored and rebooted | The restore has destroyed the only copy of degraded writes. Telling them apart takes a write to the witness before every acknowledgement |
| The same | The snapshot boots elsewhere, while the original is cut off from the witness for 10 s | As above, but the only copy is out of reach, and survives as `diverged` |
| Both nodes lose power at T | Both are restored to T before the witness has heard of a later checkpoint | Every copy is destroyed. An in-sync pair must write without the witness |
| Both nodes and the witness lose power at T, and some blocks of one image are damaged | That node excludes its peer just after T and writes those blocks. Its metadata is restored to T in place, it reboots, and the witness loses the exclusion | Every record of the writes is destroyed, and the bytes alone cannot be told from damage. They are reported |

One case is a choice. A sole node is cut off for over 10 s, and the whole witness restarts. Either nothing else has happened, or a block-level clone took over, perhaps resynced
the peer, and is now cut off itself. The node cannot tell, and confirms its record after 10 s. If the clone's pair is in sync, it serves without the witness, so there are two writers.
Refusing would make every degraded pair need an operator after any restart of a one-member witness that takes 9 s. The guarantees list this as an assumption.

## What the models added

- `Skipped` had been left out of the recovery model, and broke it with two crashes and no damage. The secondary skips a write that the primary has completed. The merge
  brings that write, and the secondary dies in the repair, stays up to date, and serves alone. Its block is torn, no version explained that, and reads failed. A skipped write now counts as torn once a repair has followed it.
- A peer with a pending swap does not rule out that the node has served alone, although its record is degraded (`NO_WITNESS_DURING_REJOIN`).
- Nor does a degraded record that the peer has only seen at a restored witness (`NO_CONFIRMED_TERM`, 30 steps). The first version of the rule had that hole, so the state keeps the last term that was seen confirmed.
- The new instance after a rollback within one boot looked redundant beside `ForgottenTerm`. It is still needed for a forgotten exclusion that lands late.
- With the end of a sole node's write durable before its acknowledgement, the model's exception for that write is gone. It had hidden a smaller one: a power loss can take a finished comparison out of the log, and the block then counts as interrupted again.
