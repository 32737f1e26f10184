# Witness incarnations, instances and the lease

This replaces the design of [witness-rollback.md](witness-rollback.md).

## The problem

Release 0.2.1 had four ways to two writers or to old data, each reproduced with real processes:

| Fault | Cause |
|---|---|
| A copy of a degraded primary serves beside it | The record named a disk, and a copy has the same UUID. A sole node never needed the witness again |
| An excluded node takes over from a restored witness | Report counts exposed only a backup that was older than what the node had read. A 3 s grace period covered the rest, if the sole node was there to use it |
| A restored node excludes its peer | `Sealed` said on disk that the replica was complete, and so did every backup of it |
| `promote --force` kills a healthy primary | The secondary could not tell a cut link from a dead peer, and `status` advised the command |

Eleven fields tracked "was the witness rolled back?". All of them tried to *detect* a restore. The replacement assumes one at every restart that could hide it.

## Where the incarnation ID lives

| Option | Why not |
|---|---|
| An etcd key alone | It is in the backup |
| An etcd lease | etcd stores leases, and renews them all after a restart |
| The raft term, or the revision | A restored cluster counts through the same values again |
| A key that each starting member replaces | Every rolling restart would change it. And between the start of raft and that write, a member that kept running serves the old ID over a log that has lost entries |
| Memory, checked by a lease among the members | It works, but adds a clock and a wait to each start |
| **A key, valid while a quorum holds it in memory** | Chosen |

Swaps compare the key, so a late one cannot cross incarnations. The gate asks a quorum *after* each transaction that returns the ID, and one round serves all
waiting requests. A member that cannot inherit makes a quorum forget the ID *before* it starts raft. The two quorums intersect, so no answer is based on that member's disk.

"Catches up before it votes" cannot be built literally: etcd makes a member a learner only through a configuration change. What is needed is that its vote elects nobody who lacks an entry
that it had acknowledged. So each member of a quorum of the others commits and applies a barrier first. In etcd 3.7.4 a write returns from `processInternalRaftRequestOnce` only after
the local apply, and a read-only `Txn` takes `LinearizableReadNotify`. raft 3.7.0 panics in `commitTo` if a heartbeat commits beyond a restored member's log.

Members must talk before their etcd runs, and `embed` builds the peer handler itself. A temporary listener that hands over to etcd can deadlock: etcd answers clients only with a quorum, which the
asking member would complete. A third port would change every firewall. So twindisk serves the peer port, and passes raft's requests to etcd on loopback.

## A read after a reboot is not enough

The first design had a connected pair *read* the record once after a reboot. A copy of an in-sync primary passes that: it reads, and connects to the secondary, which drops the original. The original
excludes the secondary, and both sides serve. So the record lists a random instance per boot, and the pair *swaps* it before either disk changes. The same field names the lease's holder, and the lease is only the
holder's send time, which makes each renewal distinct and lets any later read give the expiry.

A swap whose outcome was lost needed `Lost`, `RestoredTerm` and a step of 100 terms. Now each term is stored before it is proposed, and the greeting carries it, so a confirmation outranks whatever a backup can show.

## What the model added

Each of these was missing from the first rules, and has a test or is covered by one:

- A release that lands late ends the lease that the next process has read. A process now relies only on a lease that it sent.
- A backup from just before an exclusion had the checkpoint number that the exclusion published. Proposing a term raises the number.
- A disk restored without a reboot kept its instance, and connected under the old record without the witness. It gets a new instance.
- A disk and its copy count checkpoints independently. Adding 2^20 per swap was tried on paper: it fails when both propose at once. The disk stores the instances that have proposed from it.
- A pending rejoin allowed a copy of the rejoining node to connect.
- A node skipped the wait for a lease that it had granted if it had become the primary since.
- Adopting a record cleared a pending swap with a higher term, which could still land.

## What it costs

| Case | Before | Now |
|---|---|---|
| The witness is down, and the pair is degraded | Serves | Stops after 9 s |
| A sole node loses power | Serves at its first read | 10 s later |
| A cleanly stopped node reboots, and its peer is gone | Serves | Waits |
| The whole witness restarts, and a node dies before the confirmation | Fails over after 3 s | Waits. The primary now polls every second instead of every 5 s, to keep that window short |

At first a connected pair with a degraded record served without the witness, so that an outage would not stop a pair that is resyncing. That left two writers:
a copy acquired the lease while the original was cut off from the witness but connected to its peer. In the simulator the original then answered about 270 requests
in 12 s beside the copy. The excluded peer's lease protects nothing, since the copy never asks that peer. The lease is now required whenever the record is degraded.

| Detail | Why |
|---|---|
| The current record decides, not the stored one | A rejoin that has landed ends the risk and the renewals at once. Waiting for the superblock would stall guests at every rejoin |
| The lease is renewed while a rejoin is pending | Its swap waits for the superblock, which a slow disk can delay beyond the lease |
| A mirrored write checks the lease on the volume's loop | After a pause, that loop can see the peer's reply before the control loop runs. With only the permission, single writes were acknowledged beside the copy |

An upgrade from 0.2.1 under a Linux guest in QEMU (`go test ./test/e2e -run Upgrade -old-program ...`; in sync and degraded, each with clean stops and with kills) stalled that guest for 1.05 to 1.15 s, and
simulated guests for 202 to 236 ms, with no restart. A sole node of format 1 has never held a lease, so the migration accepts its stored boot ID in place of one, once.

## A clone, and a witness that loses data

A clone of a sole node took over and got in sync with the peer. The witness then lost that, and the original confirmed its old record. The pair does not ask the witness, so both served.
The manual assumed this away, and the model excused it. `CLONE ONE_WITNESS_WIPE` now passes with no exception to `has_one_writer`.

| Way | Rule | Switch |
|---|---|---|
| The witness is restored to the original's last renewal | A sole node confirms alone only while its lease lasts | `NO_UNEXPIRED_LEASE` |
| The clone confirms through the peer, which never learns the result. The original then brings an in-sync record that the witness had lost | A node remembers its last peer instance. After another has connected, an in-sync record counts only above every term that the two had then | `NO_REQUIRED_TERM` |
| The instance that the witness forgot has the higher term, and displaces the pair when it returns | A confirmation after the 10 s wait skips 1,000 terms | `NO_TERM_STEP` |

The first rule replaces the check of the latest renewal, which cannot work: the original sees the same after that restore as after a restart. So a degraded pair whose whole witness
restarts, and stays away for over 9 s, now needs its peer or an operator.

| Option | Why not |
|---|---|
| The peer stores each term before it is proposed, as in Paxos | A no-op or a handover raises an in-sync record's term without the peer, so a promise does not order them |
| The peer takes a new instance when it meets another one | It could no longer take over from a rebooted primary that does not reach the witness |
| The last peer is kept on disk | It would delay the connection by a store. A reboot changes the node's own instance, which already requires a new term |
| A lineage in the record, in place of the step | Every comparison of terms would change, and a node would have to adopt a lower one |

| Search for `has_one_writer`, with `CLONE` | States | Storage |
|---|---|---|
| `ONE_WITNESS_WIPE`, and with `CRASH` | 5.7 and 6.5 million | Exact |
| `ONE_WITNESS_WIPE SWITCHOVER`, `ONE_WITNESS_RESTORE` | 6.4 and 26 million | Hash compaction |
| `WITNESS_WIPE`, `ONE_WITNESS_WIPE REBOOT` | 49 and 62 million | Hash compaction |

Unbounded restores beside a clone were not searched to the end. With unbounded wipes, `acknowledged_writes_survive` has a counterexample that is `STRICT_UNPUBLISHED_CHECKPOINT`:
the copy is taken during a confirmation, which the model's exception does not recognize.

What remains is the fourth inherent limit:

- A clone serves alone, the peer never hears of it, the witness loses it, and the clone is away while the original and the peer confirm their record. Those three then have exactly the state
  of a witness outage with no clone, which must end without an operator. The clone never serves again by itself, and becomes `diverged` with its data.
  If two such losses each follow a confirmation that the peer missed, or the clone has made 1,000 swaps, the step does not order the two. The other side then becomes `diverged`.
- Copies of *both* nodes look like a power loss of both. They form a second pair, and the first serves until it reads the witness, since an outage must not stop it.

## A pending exclusion after a stop

An exclusion followed any read of the last 100 ms. If the witness and then the secondary stopped in that time, the primary stored an exclusion that it could not resolve, and the
restarted pair waited for the witness. The read must now start after the peer's failure, and a stop withdraws an exclusion that was never sent.
