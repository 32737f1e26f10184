# Modelling recovery by evidence and the new membership

## Problem

The design that replaces seals, probes by zone and source ranks had only been reasoned about. The model of
[release 0.2.1](membership-model.md) had no log, no damage, no failed syncs and no witness that loses state, which is where its faults were.
Two new models were written while the code was, and each counterexample went to the code's author with a proposed rule.

## Does the barrier have to span both nodes?

The question was W1(x), flush, W2(y), W3(x), applied by one node only, and then a power loss of both. The design ordered epochs on each node
separately, and broke ties by the image that matches the highest record. "The version that must survive" can be read in two ways.

| Barrier | Required version | No damage | One damaged block |
|---|---|---|---|
| Per node | Flushed on both nodes | Epoch order fails: W3 tears x on the node that has W2, so x = 0 comes from the other | Fails |
| Per node | Newest that a log marks as done | Epoch order holds | Fails |
| Both nodes | Flushed on both, or done on a node that kept its cache | Holds | Holds |

The barrier now spans both nodes. Only the last epoch is ever uncertain, so each block is decided by itself.

## Recovery: two models

The first model had the rules of the design, with a merge as one atomic step. It is in the commit "Model recovery by evidence and the new
membership rules". It found these faults of the design:

- A Done entry proves nothing after a lost cache, because the log is committed in parallel with the image's sync.
- An interrupted write made the content of a block without a good copy acceptable. Such blocks are now in a durable set.
- A node must adopt the content of its in-flight blocks only after its swap. Before it, the peer is still listed with a good copy.
- A sole node's last write is acknowledged before the entry of its sync is durable. That case was missing from the list of limits.
  A commit 10 ms later narrows it. Closing it would take a third serial sync for each write.

It then passed with three writes, two blocks, two faults and damage (6.7 million states), and that was misleading. The code keeps positions,
outcomes and block sets, and its merge takes many steps. The model was rewritten to follow `logState`, `Decide` and `Reconcile`, with faults
between the steps of a repair. It then found eight faults that the first could not express:

| Faults needed | What went wrong | Switch |
|---|---|---|
| A crash in a failing sync | The check of the unconfirmed sync skipped blocks with a later record. An acknowledged write was lost | `NO_CHECK_UNDER_LATER_WRITE` |
| A crash, a lost link, damage | The source took its new checksum before the target had the data, so a version with one copy became required | `NO_TARGET_BEFORE_SOURCE` |
| A failed sync, a crash | Of two interrupted copies, the one that had never held the required version won | `NO_REQUIRED_VERSION_BEFORE_TEAR` |
| A lost cache, a lost link, damage | An unacknowledged claim gave way to the claim of a node that had lost writes | `NO_LOST_WRITE_CHECK` |
| Two power losses | A checksum-only write was dropped at the reboot, after the peer had forgotten its record. The block was undecided | `NO_KEPT_CHECKSUM_WRITES` |
| A power loss and a crash of a sole node | The excluded peer's stale copy matched the old checksum, and replaced an acknowledged write | `NO_OVERWRITTEN_WRITE_CHECK` |
| A failed sync, a power loss, damage | Damage was accepted over an intact, recorded copy whose node had no claim | `NO_OLDER_VERSION_FALLBACK` |
| Two lost caches, damage | One flag for the whole volume and merge excused writes that came after the loss | `NO_LOSS_BY_BLOCK` |

The first proposed fix for the last row was a position at which the loss ended. The model refuted it: the same flag was used in two other
rules. Deriving "may have lost a write" for each block, from its unresolved mark and its versions, needs no new state.

For the sole node, checking the unconfirmed writes against the media at start-up passed the model too, and decides one more case of damage. It would have to
log new checksums before the node knows whether it is still listed alone. The decision instead refuses the excluded copy once the block was written again.

Many counterexamples were faults of the oracle. Each demanded something that no node can know, such as whether a write that completed on
both nodes was acknowledged. The model now acknowledges at the earliest moment, which is the strictest choice. The rest are the
three cases in `spec/README.md`.

## Membership

Reading the rules gave seven holes, and the model then gave these:

- A restore without a reboot kept the listed instance, so the pair reconnected without the witness and served old data.
- A lease from an unconfirmed record let a node serve while its peer confirmed an older one.
- A node could swap, or take the witness lease, while a read lease that it had granted was running. Waiting only as the secondary was not
  enough, and neither was waiting only before an exclusion.
- Adopting a record below the own proposed term cleared a swap that could still land.
- A clone and its original count checkpoints independently, so a disk must store its instances. The first version of that rule failed for a
  clone that was resynced while excluded.

Two suspected rules turned out to be redundant, and have no switch. Refusing a connection while a swap can land is covered by awaiting
a new term. A volatile bound on the pending swap is covered by the wait for granted leases.

## Making the searches fit

- Of the swaps in flight at most one can land, so the membership model keeps only that one.
- Terms are renumbered after each change, and an instance is a machine's index until it reboots. Faults then need no bound.
- Progress is checked as safety: once the faults end, the only final state is in sync, and the swaps on the way are counted.
- After the last fault, the recovery model starts no request, and keeps the durable logs constant.
- A clone with reboots exceeds 8 million states, so the default test checks clones without them.

These were not measured separately.

## Recovery: two accepted cases, marked regions and the payload log

The rule that content stands anywhere in a marked region was replaced by two accepted cases, and the marked regions no longer delay the
return to in-sync. The model got those rules, read errors, a restored image, equal damage on both nodes, and an outage scenario that spends its
first two faults on the power of both nodes. Without that scenario, an outage and a failover need three free faults: 16 million states against 0.2.
It lost the outcomes `skipped` and `dropped`. It found these holes in the design, of which the first four were also in the first code:

| Faults needed | What went wrong | Switch |
|---|---|---|
| A sole node's power loss, and damage or one read error | A large write is acknowledged before its end is durable. The excluded peer's older copy then matched the required version, and replaced it. A first fix covered only the required version; an earlier unacknowledged record did the same | `NO_POSSIBLY_ACKNOWLEDGED_WRITE` |
| An outage and a restore | The required version fell back to the older claim, which the restored image matched, although its own table was newer. A flushed write was lost without a report | `NO_OWN_VERSION_CHECK` |
| An outage during a resync, and damage | The marks of the excluded node made damage to a degraded write acceptable, although a sole node's log is complete | `NO_COMPLETE_LOG_WHEN_ALONE` |
| An outage, an exclusion and a power loss | A primary that was listed alone served an accepted block before its checksum was durable. The block then failed its reads | none: it needs four faults |
| An outage and a failover | A sole node that rejects a marked block makes it fail for good, although both copies return | `NO_WAIT_FOR_MARKED_PEER` |
| An outage, an exclusion, a write and damage | The excluded node's mark reopened a block that the survivor had written since | `NO_MARK_ON_EVERY_LISTED_NODE` |

One case cannot be closed. If every listed node has lost the entry that ends a flush, and an image is restored to the version just before it,
the disks are exactly as a power loss could have left them (`STRICT_RESTORE_WITHOUT_TRACE`). The background commit limits that to about 10 ms.

With one damaged copy, no history needs the second accepted case for a flushed block, because the other copy is good. Three rules about marks
therefore had no counterexample until the model could damage both copies. Two older switches lost theirs and were removed.

The payload log has a model of its own, of 43,000 states. Writing it gave four rules that the design had left out:

- A readmission must wait until the *freeing* of the payloads is durable. A pair's writes are not in the ring, so a replay would undo them.
- Replay must skip a payload that a later large write has superseded.
- Only a block's newest payload may be carried forward. Otherwise the newer one is freed first, and replaying by position does not help.
- Reads need a payload until the image's sync has succeeded, not only until its write has.
