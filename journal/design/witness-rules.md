# Four rules for the witness

**Problem.** The nodes guessed whether the witness had been restored, whether they were copies, and whether a lost record was still true. Each guess had a history that it got wrong.
These rules replace the guesses with a refusal and one command. [Incarnations](incarnations.md) has the earlier design.

## External etcd

Plain etcd keeps its incarnation ID through a restore. Revisions, Raft terms and cluster IDs exposed most restores, but none to a node that had read nothing since the backup ([L64](../bugs/L64-restored-external-etcd.md)).
A lease-bound key would not help, since etcd restores leases too. So such clusters are dropped.

Deleting the code alone would have left them running with no detection. Refusing `witness.tls` gives an early error in `node --check`, but a cluster may use the fleet's own CA, and even a member's certificate.
So each response of a member has a gRPC header, without which a node refuses it. That also enforces the documented order of an upgrade.

The move to the built-in witness happens under 0.4.0, while the pair is in sync. An upgrade makes the pair degraded, and a degraded pair's record does not move by itself.

**Cost.** The comparison of revisions also exposed some memory snapshots of a built-in member. Those were never supported.

## Confirming a restarted witness

| Option | Result |
|---|---|
| Put the old incarnation ID back | A delayed swap from before the restart could take effect after the nodes have treated it as expired |
| Let the operator write each record again | It needs a higher term, which may be one that a node has reserved for another record |
| **A key beside the record, which names the incarnation and the record** | Chosen. The record and its term stay, and the next restart voids the key |

A first draft confirmed only the previous incarnation. Two power failures in a row would then have left a pair waiting. So the database lists its ended incarnations, and the command confirms any of them.
An emptied database lists none, which keeps the command from confirming a record that a node has written back.

**Model.** `CONFIRM_WITNESS` holds with crashes, reboots, caches, switchovers, wipes, a restored disk, and the clone of a sole node, in up to 34 million states.
With the clone of any node, the search found no error in 9 GB, but did not finish. Confirming after a restore (`NO_TRUE_CONFIRMATION`) loses writes.
The first run violated `recovers_without_operator`: an excluded node sent a swap to resolve `OUTRANKING`, under the same term as the primary's next one.
The code ends that state in the read that shows a confirmed record, and the model did so in a later step. The model was corrected.

## A lost record

A sole node's restore is exposed only by what the witness holds. A pair whose peer was connected confirmed its degraded record at an emptied witness, and so served a backup ([K08](../bugs/K08-restored-sole-node.md)).
That now takes an unexpired lease, or `confirm-pair`.

A node with an expired lease still writes its record back, unconfirmed, which stops an instance that it has replaced. The first draft then took the record for not lost, so a restore *after* the write-back passed.
The write-back therefore stores no lease, which marks it. `SOLE_RESTORE` holds in 175,760 states, and fails without either rule (`NO_WAIT_FOR_LOST_RECORD`, `NO_WRITE_BACK_MARK`).

Exempting a node whose run directory is intact was rejected. It cannot have been restored, but a clone may have served while its lease was expired.

**Cost.** After an emptying, each degraded pair needs one command.

## Copies of both nodes

Each node stored its `peer_address` until a clean stop, so copies of a stopped pair, and copies in a cloned network, passed ([L65](../bugs/L65-copies-of-both-nodes.md)). The record now holds both servers.

- The address of a node is the one that its *peer* dials. Otherwise replacing one server, which changes its own hardware ID and its peer's `peer_address`, would count as a change of both.
- The hardware ID is the firmware's UUID. MAC addresses need no privilege, but bonding and SR-IOV change them between boots, and a false change on both nodes would stop a pair after a rack outage.
  An unknown ID counts as unchanged.
- A pair in sync whose hosts differ from its record writes a new term. That covers a move without a reboot, and records of earlier releases. `HOST_CHANGE` adds that swap to the model. The model has no copies of both nodes, and the wait only delays a step.
- `promote --force` could have been the command, but it compares every block, for a planned move of a rack too. `confirm-pair` only lets the ordinary confirmation proceed, and stores nothing.

The record has version 3, so that an earlier release refuses it instead of adopting it without the hosts.
