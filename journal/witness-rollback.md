# A witness that is rolled back

## Problem

Node X excludes node Y, which is cut off, paused or stopped, and so keeps the in-sync record of term t. The witness is then
restored to term t. Y reads its own record there, excludes X, and serves old data beside it. Release 0.1.0 only forbade the restore.

`TestRandomFaults` now restores a backup and isolates nodes in one run of five. With the rules below disabled, 5 of seeds 1 to 5,000
failed (two stale reads, two lost writes, one pair that never recovered), and so did all 40 runs of the three scenarios in
`test/simulation/witness_test.go` that require a refusal. With the rules, none did.

## What cannot be done

Take a backup that holds everything which Y has ever read, and let X be silent. Y and the witness then have exactly the state
that they would have if X had died during a witness outage, and in that case Y must take over. So a complete fix has to give up
either that takeover, or X's right to serve without the witness. The rest narrows the two conditions.

## Options

Only the chosen ones were built.

| Option | Verdict |
|---|---|
| A node serves alone only under a lease from the witness | Complete, with a grace period. Rejected: a witness outage would stop every degraded pair |
| No exclusion after a witness restart until the peers have met again | Complete for backups, and not for memory snapshots. Rejected: a node that dies during a witness outage would always need an operator |
| The witness detects its own restore, by inode numbers or a clock jump | Rejected: a block-level snapshot keeps the inodes, and an existing etcd cluster runs none of this code |
| Compare etcd's revision | Rejected: other pairs advance it, so a restored witness soon passes what an absent node remembers |
| Compare the published checkpoints | Rejected: an idle pair publishes none, and a late write lowers them without any rollback |
| A no-op swap every few seconds, so that the term exposes a backup | Sound, but the term would no longer mean a change of membership, and each swap voids a seal |
| **Compare the versions of the two status keys** | Chosen. Nodes already write them every 5 s, only this pair advances them, and they never fall. No write is added: the counts are stored with the next checkpoint or swap. The swap is conditional on them too |
| **The sole in-sync node rewrites an old record** | Chosen. No other node can have changed its record, provided that it has not restarted (its disk could be old) and has no rejoin pending |
| **A grace period on the node** | Chosen over one at the witness, since it also covers an existing cluster. It starts only after a start, a pause or an outage, and the peer's next heartbeat ends it, so an ordinary failover does not wait. It costs 3 s when a node fails during a witness outage |
| **A sole in-sync node that sees another primary marks itself diverged** | Chosen, so that a fork inside the window discards no write unreported |

Lower counts do not say whether an exclusion was lost, so the node asks its peer. A heartbeat that echoes a later message proves that
the peer was still in the session after the detection. The secondary had no such echo, and now gets one. A primary of release 0.1.0 sends
none, so its secondary is confirmed only by its next resync. A higher term then invalidates any other backup.

## Second reading: the delayed swap of seed 59983

In that seed, a swap that recreated the record of an emptied witness was delayed, and landed after a second emptying. Commit c63b00a made the
simulated witness drop its delayed writes when it is emptied, because real servers are replaced.

**Verdict: that loosened the test.** The argument holds for a request that a server has accepted: it is in that server's log or memory.
But the simulator's late commit also stands for a request that has not left its client. `Client.Swap` starts its timeout only when it
is called, so a node that is paused after deciding can send the swap arbitrarily late, and "the record does not exist" is true of every
emptied witness. A memory snapshot or a proxy also keeps a request.

Delayed writes again survive an emptying or a restore. In the product, a node that adopts a recreated in-sync record needs a lease or its
peer's confirmation before it swaps (`TestLateRestoreAfterSecondEmptyingIsNoPermission`). A paused primary confirms nothing. If a request
survives although the pair has confirmed its record, it is a rollback like any other, with the same window.

## After the change

Seeds 20,001 to 50,000 of `TestRandomFaults` passed, with restores and surviving delayed writes. Seed 10180 had shown an error in the
checker: a restore erased a handover that no node had seen, the term was used again, and the guests looked for the first primary of that term.
The checker now follows the latest record of the highest term. A pair of one node of release 0.1.0 and one new node went through an emptied
witness, a failover, an upgrade and a downgrade under load, once, without an error.
